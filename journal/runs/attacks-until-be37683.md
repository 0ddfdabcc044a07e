# What each attack cost at be37683, and its tests

[The threat model](../../docs/design/security.md) and [the bounds](../../docs/reference/bounds.md) give what holds today. This is the record behind them.

## What each input can cost

A stranger is anyone who can reach a port, so every client is one. A peer is another validator, and a proposer is one whose turn it is or soon will be. A stranger's figures are for the node in all, however
many hosts send. They are bounds on live bytes, unless they say "resident": that was measured on a node of about 70 MiB with 4,000 connections. The collector lets the heap grow to three times what is live, but not beyond 2 GiB or one and a half times what is live, whichever is more, unless the gaps in a fragmented heap need more. `GOGC` or `GOMEMLIMIT` overrides that. n is the number of validators.
All that the API reads counts against one rate, called **the API's rate** below, so the figures that name it are alternatives and do not add up. Answering counts against another, **the budget**: a quarter of the cores, shared by host and kind of work.

| Who | Sends | Most memory | Most time | Test |
|---|---|---|---|---|
| Stranger | Requests of any kind in bursts: whole, unfinished, reset, or with headers that HTTP/2 forbids, with TLS or without | 20,480 requests with 4 KiB of headers each; up to 2.3 GiB resident | The API's rate, which hosts share: nearly 10,000 calls a second, or about two cores | `TestABurstOfRequestsIsBoundedBeforeTheGate`, `TestFloodsOfEveryKindAreBounded`, `TestARequestCountsUntilBothItsHandlerAndItsStreamHaveEnded`, `TestHostsShareTheWorkOfReading`, `TestAllThatIsReadIsPaidFor`, `TestAnnouncedTrailersCountAsHeaders`, `TestAStrangerCannotCrashANodeByResizingItsHeaderTable` |
| Stranger | Unfinished headers of HTTP/1.1 | 8 KiB, or 12 if pipelined, on each of 2,925 connections. Each takes 7 of the 20,480 places for requests, so the two floods share one bound (the mixture has not been measured) | 10 s each | `TestUnfinishedHeadersOfHTTP1HoldLittle`, `TestConnectionsOfHTTP1ShareThePlacesOfRequests` |
| Stranger | Bodies that no handler reads | 48 KiB a connection | The API's rate: 160 MB a second | `TestBodiesAreReadNoFasterThanTheirHandlersReadThem`, `TestARefusedStreamBuffersNothing` |
| Stranger | Pings and other control frames, reading nothing | The answers to 64 frames a connection; 0.4 GiB resident | The API's rate: 310,000 frames a second | `TestAClientThatDoesNotReadIsNotRead` |
| Stranger | Tiny or empty records of TLS; frames that state a huge length | None | The API's rate: 156,000 records a second; a frame delays its own host by 35 ms | `TestRecordsOfTLSArePaidFor`, `TestNineBytesCannotStallTheirHost` |
| Stranger | Connections, idle or new | 4,096, or a quarter of the limit on open files; the host with the most loses one | The API's rate: 1,250 TLS handshakes a second | `TestHandshakesArePaidForBeforeTheyAreMade`, `TestIdleConnectionsLockNobodyOut`, `TestIdleConnectionsCannotTakeANodesLastFileDescriptor`, `TestStrangersAtEveryPortLeaveHalfOfTheFileDescriptors` |
| Stranger | Large, dense or slow requests | 64 MiB, and 128 MiB of streams' messages; about four times that decoded | 10 s for a message | `TestRequestsAreBoundedBeforeTheyAreDecoded`, `TestSlowSendersGiveWay`, `TestNoWaitForAClientIsEndless` |
| Stranger | Calls whose replies it does not read | 256 MiB, as much again while those give way, and 8 megablocks being encoded, of which 2 have over 16 MiB | 10 s, and a second for each MiB | `TestUnreadRepliesGiveWay`, `TestRepliesCountWhileTheyGrow`, `TestMegablocksAreEncodedInTurn`, `TestAReplyIsWrittenTogetherWithItsPrefix`, `TestRepliesThatHaveBeenSentHoldNoMemory` |
| Stranger | Reads and queries, `GetRoots` among them | Their replies, within the 256 MiB of those that are unread | The budget: 6,667 queries a second on up to four cores, once its savings of two seconds are spent. They took 1.7 cores, with the reading of requests and the application (measured). 8 reads at once, and 8 queries of up to 1 s for each application; a host queues behind itself | `TestAHostQueuesBehindItself`, `TestAnApplicationIsAskedFewQueriesAtOnce`, `TestAFloodOfCostlyReadsGetsTheBudgetAndDelaysNobody`, `TestAHostInDebtIsToldWhenToComeBack`, `TestACallerThatLeavesDoesNotCancelItsQuery` |
| Stranger | Megablocks, streams of them, old receipts, old submissions and dry runs, all at once | As for each | The budget, and eight turns more for each new host and kind, up to the ceiling. One host with three kinds took 0.8 cores, the applications' included, and 1.5 with queries beside them (measured) | `TestADebtForOneKindOfWorkStopsThatKindAlone`, `TestCostlyReadsFromEverNewAddressesStayWithinTheBudget`, `TestEverNewAddressesLeaveABoundedTableOfDebts`, `TestNoHostAloneBringsTheOthersToTheCeiling`, `TestATurnCostsItsProcessorTimeAndItsReply`, `TestAStreamOfMegablocksWaitsOutItsDebt`, `TestAStormOfReadsIsAnsweredOrToldWhenToRetryWhilePaymentsSettle` |
| Stranger, where only members are served | Any call; a false token or certificate | A place for the request, and none of its body. A handshake has 16 KiB, and only a member's certificate is kept | The API's rate, and a comparison for each credential that is listed | `TestOnlyMembersAndProbesAreServed`, `TestACertificateMustBeAMembersAndComeWithItsKey`, `TestSharesGoByMemberAndNotByAddress` |
| Stranger | Submissions faster than the lane admits them | 8 MiB a stream, and 256 MiB in all | The lane's signature checks | `TestFloodIsRefusedWhileTheLaneIsStuck` (a stream's bound only) |
| Stranger | Submissions whose refusals or receipts it does not read | 2 MiB of refusals a stream and 64 MiB in all; 2^20 receipts owed (100 MB), and 128 MiB unsent | 20 s for what is ready | `TestUnreadRefusalsCountByTheirSize`, `TestAFewStreamsCannotTakeEveryWatch`, `TestUntoldReceiptsAreBoundedInSum`, `TestAStreamThatDawdlesOverItsNewsIsEnded` |
| Stranger | Submissions that have expired, or were ordered long ago | 262,144 lookups that wait, and 6,200 more for each stream: 260 MB. One stream's flood left the node under 0.5 GiB resident, and that of 500 with the densest bundles at 1.7 GiB (measured) | The budget. The sweep looks up none of them | `TestAFloodOfExpiredTransactionsTakesBoundedMemory`, `TestTheLookupsThatStreamsHaveYetToMakeAreBounded`, `TestADebtStopsTheOldSubmissionsOfAStreamToo`, `TestADebtStopsSubmissionsThatComeJustBeforeTheirExpiry` |
| Stranger | Idle streams | 1,024 of submissions and 512 of megablocks | None | `TestIdleStreamsLockNobodyOut`, `TestAStreamCannotStartFarAhead` |
| Stranger | Dry runs that it abandons | Nothing stays in the application for over 30 s | The budget: 2,000 legs a second on up to four cores (measured). 8 at once for each application that they use, each of 1 to 3 s | `TestDryRunsTakeTurnsAtEveryApplicationThatTheyUse`, `TestAbandonedDryRunsLeaveNoVersionsBehind`, `TestADryRunWhoseReplyIsLateLeavesNoVersionBehind`, `TestADryRunWhoseReplyIsVeryLateLeavesNoVersionBehind`, `TestATraceThatIsTooLargeLeavesNoVersionBehind` |
| Stranger | More bundles than settle | 64 MiB of waiting bundles by weight (bytes + 256 each), plus one cut; 8 MiB for one payer. The densest take about three times their weight (measured) | A lookup and a lot for each that is refused, before its signature. The passes take up to 150 ms a height (or what a very large cut lends), and no pass begins 150 ms after the usual pace | `TestASurgeOfBundlesIsRefusedAtTheDoorAndHeightsKeepTheirPace`, `TestTheDoorAdmitsWhatTheChainSettles`, `TestAPayerFillsOnlyItsOwnRoom`, `TestWaitingBundlesTakeAboutThreeTimesTheirWeightAtMost` |
| Stranger | Bundles that each turn on the last, from any keys | A pass has 2.25 MiB of calls | 31 ms a height, and then one turn for each line that they stand in, within the pace. With links of 16 legs the passes took 37 ms a height for one key's chain, and 130 to 150 for those of 80 keys; on crowded cores, 70 and 165 (measured). [The door may refuse others](#what-is-not-defended) in the same set of applications | `TestChainedBundlesHoldUpNeitherOthersNorTheHeight`, `TestAChainStandsBackWhateverKeysItUses`, `TestALongChainStarvesNoNewBundle`, `TestAFewKeysCannotStarveAPayerWithABacklog`, `TestAPassIsBoundedInBytes` |
| Stranger | A bundle with a leg that never ends | 64 positions in the manifest | 50 ms once, and 150 ms at about 11 later heights. Past 64 such bundles, 50 ms each at every height, within the pace | `TestCostlyLegWaitsAloneAndExpires`, `TestABundleThatOverranIsTriedEverLessOften` |
| Stranger | Bundles that the next proposer rehearses | Guesses for 20,000, for a block interval and 1 s | One pass at a time on that validator, which no build waits for. One call of 50 ms in each application that has a costly leg | `TestARehearsalPaysForOneCostlyBundleOfAnApplicationAtMost`, `TestARehearsalLeavesListedOverrunsAlone`, `TestARehearsalTakesInNoMoreThanATranscriptHolds`, `TestOnlyTheNextProposerRehearsesAndOnlyForItsTurn` |
| Stranger | Bundles that come too late for the rehearsal | None | One turn ahead of all others, in which no pass begins after 50 ms | `TestCostlyBundlesThatMissTheRehearsalHoldUpNoOthers` |
| Stranger | A request for a megablock with its transactions | The height's own cut (up to 175 MB parsed) if it settles any of it, and about 10 times the size of the small transactions that it settles late, or twice that of large ones. A reply has a page of those: 64 MiB and one part more, which is up to 64 MiB for an application and 96 MiB of bundles. Eight callers of a height of 325 MiB in JSON added up to 0.8 GiB at once, and 1 GiB if they kept asking from eight hosts. That took a node which had just settled it from 1.4 to 2.4 GiB resident (measured) | That of reading those bytes once: 6 to 9 µs for each late bundle (measured). It stops between two reads when the caller has gone | `TestServingAHeightDoesNotLoadEveryCutOfTheBacklog`, `TestAMegablockIsNotReadForACallerThatHasGone`, `TestALeftoverIsReadWithoutItsNeighbours`, `TestALargeMegablockComesInPagesAndFewAtOnce` |
| Stranger | Requests for the status of a node that came by a snapshot | One record, once for each step of its backfill | The heights whose work waits are read once for each such step, and not for each request | `TestAskingForTheGapAgainDoesNotReadEveryHeightThatWaits` |
| Stranger | A lookup of a bundle that was ordered before the node's snapshot, for one window after it | Two records of up to 8 MB each, which the cache shares. No cut is loaded | A binary search of that height's waiting bundles: up to 18 are read | `TestALookupBelowASnapshotLoadsNoCut` |
| Stranger | `GetStatus` with samples | 64 IDs | 128 lookups in memory, and up to 1 s of waiting for the executor | `TestAStatusNamesTheTransactionsThatAreMissing` |
| Stranger | `GetReceipts`, for 256 transactions of as many old sub-blocks | One sub-block's results for each of the 8 reads at once, beside the cache of 64 MiB. The reply counts among the 256 MiB | Reading each sub-block, and hashing it for a proof. Each ID takes a turn of its own, which the budget pays for | `TestRepliesCountWhileTheyGrow`, `TestAHostQueuesBehindItself` (the turns and the reply, not the reading) |
| Stranger | Requests for the web page's views | One view at a time: a height's cut and a sub-block's results | A quarter of a core for all together, or more if one view takes over a third of a second; a wait of 3 s | `TestAFloodOfViewsGetsAQuarterOfOneCore`, `TestTheLiveViewIsBounded` |
| Stranger, at the mesh | Connections and handshakes | 1,024 connections, and as many from the hosts of known peers | 250 handshakes a second for each of those, shared by host; 8 s each | `TestAStrangerCannotKeepValidatorsFromConnecting`, `TestAFloodOfHandshakesDelaysOnlyItself`, `TestHandshakesAreMadeNoFasterThanTheRate`, `TestJunkIsHungUpOn` |
| Follower | A message or call on a topic that is not for followers | None: it is skipped | That of decrypting it, without a rate | `TestFollowersUseOnlyTheirTopics` |
| Follower | Submissions to pass on | The lane's credit, and 12 messages of 1 MiB for each follower, which take up to 11 MB each while they are parsed | Half of the cores that verify. Parsing comes on top, without a rate | `TestPeersCannotPutInvalidTransactionsInALane`, `TestOverloadIsRefusedUncheckedUntilACutReturnsCredit` (the credit, not the cores) |
| Peer or follower | Calls, whose replies it does not read | Replies being built or unwritten: 12, 12 and 40 MiB for each peer, by class. Requests and unwritten replies of all peers: 800 MiB | 32 calls in progress in each class, or 128 for history; it delays only itself | `TestAPeerThatDoesNotReadHasNoMoreRepliesBuilt`, `TestThePeerThatHoldsTheMostGivesWay`, `TestAnEvictedPeerCannotHoldUpTheOthers`, `TestRequestsCountWhileTheyAreAnswered`, `TestUnreadRepliesHoldLittleMemory` |
| Validator, to a follower | Admits the bundles that are passed on, and drops them | 262,144 IDs, in about 25 MB. Beyond that the follower refuses new bundles until some expire | A look at each once a height | `TestAFollowersMemoryIsBoundedAndForgetsNothingThatWasAdmitted` |
| Peer or follower | Nothing, and reads nothing | 8, 32 and 32 MiB of queued messages, by class, and as much being written; broadcasts share their bytes | None | `TestQueueIsBounded`, `TestStalledClassHoldsUpNeitherSenderNorVotes` |
| Peer or follower | Asks for the votes and certificates that it lacks | A reply of up to 8 MiB, within the mesh's room for that peer | 40 a second for each peer | `TestEachPeerHasItsOwnAllowanceOfAsks` |
| Peer or follower | Requests for history | 4 reads at once at each of two rates, and 8 for all peers together, each of one stored object (about 27 MB for the largest results), and its unwritten replies, which the mesh bounds | An equal share by bytes of 96 MiB/s, at the tip and again behind it. It is charged all that is read for it, and 16 KiB a request | `TestPeersShareTheServingRateByBytes`, `TestManyPeersCannotAllReadAtOnce`, `TestATraitorsRequestsCannotKeepAValidatorFromCatchingUp` |
| Peer or follower | Requests to hold heights | One height, for a minute. For all peers together, pruning lags by 1 GiB of heights or ten minutes of them at most, and not at all on a disk that is nearly full | The same share as history behind the tip | `TestPeersHoldHeightsOnlyWithinBounds` |
| Peer or follower | Requests for chunks of snapshots | 4 chunks of up to 16 MiB (1 MiB on the kit) from each application; one leased height of each application, and 4 and two landmarks for all peers together | The same share as history behind the tip, and 128 KiB a request | `TestAPeerThatAsksForEveryHeightCannotSpoilAnImport`, `TestPeersThatHoldEveryLeaseCannotKeepAnApplicationFromBeingRestored`, `TestAChunkCostsAboutItsSize` |
| Peer | A message that it never finishes | The topic's limit, at most 8 MiB, once for each class, and 64 KiB on its other connections: a third of 100 holds about 270 MiB in the class of batches | None | `TestAPeerHasOneLargeMessageUnfinished`, `TestOversizedMessageIsNotDelivered` |
| Peer | A reply that it never finishes | The topic's limit, once for each class in which it is called: 8, 8 and 16 MiB. A third of 100 can so hold about 1 GiB | The call's timeout | `TestAPeerHasOneReplyUnfinished` |
| Peer | A whole message on each of many new connections, while its last is still being handled | The one that is being handled and one more of up to 8 MiB, for each class, and 64 KiB on each of its other open connections | None | `TestAClosedConnectionKeepsNoMessageWaitingForItsHandler` |
| Peer | Votes, for any height and round | 176 bytes each; of each sender, 6 that wait for their round and its latest 3, at each of 3 heights. CometBFT keeps those of rounds that have been reached | One signature check each, and 6 × (round + 8) of them a height; the rest are only parsed | `TestAFloodOfVotesIsCheckedAndKeptOnlyInPart`, `TestJunkFlood`, `TestJunkIsNotWitnessed` |
| Peer | Passes, for any turn | One bit each, for 12 rounds of the open height, 4 of each of the next two, and 2 of the third | A lock and a lookup each, and their number is not limited. They end no wait unless they are the proposer's or a quorum's | `TestAFloodOfPassesKeepsLittle`, `TestOnlyAQuorumOrTheProposerCanPassATurn` |
| Peer | Roll calls, which may claim a later height | 64 bytes each, and the mesh's 32 calls at once | A few locks each, and their number is not limited. A false claim costs one ask in 2 s, or one in 100 ms while the liar refuses the asks | `TestARollCallTellsALaggardWhomToAsk`, `TestTheNextProposerSoonFindsOneValidatorThatIsAheadAmongAThirdOfLiars`, `TestAnOffenderIsAskedSeldomButNotNever` |
| Peer | A false or stalled answer to an ask | 8 MiB, and under 8 times its size to decode (measured) | Up to 16 certificates' signatures; one ask at a time, of 3 s (6 for a greeting) or twice what its last took, while others are asked. A forger is then asked once in 2 s | `TestUnwantedCertificatesCostLittleMoreThanTheirSize`, `TestACertificateDoesNotKeepTheAnswerThatBroughtIt`, `TestForgedVotesInAnswersAreNotDelivered`, `TestTwoTraitorsDoNotDelayAFollower` |
| Peer | Batches in its lane | Twice the lane's credit and one batch, and 1,024 batches: a weight of 4 MB among 100 validators, and 102 MB among four. Parsed, a batch takes up to 2.25 times its weight, and the largest weighs 5.5 MB | One check of each signature. Lanes take turns by weight, in verification and in cuts, half of which goes to small batches first. One with an invalid batch is checked apart. Checks run at a low priority, unless the backlog has lasted 200 ms, or the group is large or has failed. A vote may wait for one that has begun: on full cores, 100 ms where it took 8. | `TestALaneCannotKeepAWorkerInSpareTime`, `TestABacklogThatSpareTimeDoesNotClearIsVerifiedAtOnce`, `TestReceiverBoundsALanesCredit`, `TestABatchTakesLittleMoreMemoryThanTwiceItsWeight`, `TestLanesWithTheLargestBatchesDoNotKeepTheOthersOutOfACut`, `TestLargeBatchesForEachProposerAloneDoNotKeepTheOthersOutOfItsCut`, `TestLanesWithTheLargestBatchesDoNotKeepTheOthersFromBeingVerified`, `TestGroups`, `TestInvalidBatchHarmsOnlyItself` |
| Peer | A transcript | 8 MB: only its last is kept | Unpacking and one hash, of eight times its bytes at most. An equal share of 16 MB a second as sent, which is a sixth of a core; each peer may overdraw by 8 MB, which it earns back at its share, and one message. Beyond that its transcript waits until all is paid, and so does all that it sends after it in the class of batches | `TestPeersShareTheRateAtWhichTranscriptsAreUnpacked`, `TestAFloodOfTranscriptsDoesNotHoldUpAnHonestProposersLink`, `TestUnreadRepliesHoldLittleMemory`, `TestASmallMessageCannotUnpackToALargeTranscript` |
| Peer | Hand-offs | Three quarters of the receiver's share of credit, and the message while it is read | Parsing each message, without a rate: under 10 ms for a megabyte of the smallest transactions (measured). The signatures that fit in the credit. After a bad one its hand-offs are dropped for 5 s. What has expired in the lane counts against those three quarters for as long as its peers may keep it: until a cut takes it, or for 32 heights | `TestExpiredHandOffsLeaveALaneItsRoomAtItsPeers`, `TestExpiredBatchesThatACutHasTakenDoNotCountAgainstHandOffs`, `TestValidatorCannotCrowdOutAnothersClients`, `TestAnAdmittedTransactionDoesNotKeepTheRestOfItsMessage`, `TestAfterABadHandOffThatValidatorsNextAreNotChecked` |
| Peer | The end of the connection for batches, again and again | None | The node's unordered lane is sent to it again once a second, as far as it reads | `TestAPeerThatKeepsHangingUpIsSentTheLaneOnceASecond` |
| Peer | A lane report | 8 bytes a lane: only its last is kept | Nothing, if few complain and the other voters are a quorum. While reports stand, every lane is cut two round trips and 50 ms later at worst. One that comes just before each cut can keep a batch out until that is overdue and has been polled. Making a cut of 33 full lanes holds the lanes' lock for under 50 ms. | `TestOneSlowOrLyingValidatorDelaysNoLane`, `TestAPollDoesNotWaitForAComplainerThatIsNotNeeded`, `TestComplainersThatAnswerNoPollDoNotShrinkTheWindow`, `TestAValidatorThatIsCaughtPutsNoLaneInDoubt`, `TestALyingThirdDelaysHonestLanesByAFewTrips`, `TestLiarsDelayAnHonestLaneByTwoRoundTripsAtMost`, `TestAComplaintJustBeforeACutCannotKeepOutAnOldBatch`, `TestReportsOnFullLanesCostACutLittle` |
| Peer | Fetches and prefetches | One reply of each kind is built for it at a time: 3 MB of batches, or for a fetch a transcript of 8 MB. The mesh bounds unwritten ones. | An equal share of 32 MB a second for each kind. No other peer waits for what it has cost. | `TestNoPeerWaitsForWhatOthersHaveCostTheServer`, `TestUnreadRepliesHoldLittleMemory` |
| Peer | A reply to a fetch: silence, lies or a trickle | 8 MB a reply, or 3 MB in a prefetch, and 12 open requests a fetch. Requests outlast their fetch: one peer has at most 12 for each proposer and each poller. A late reply goes to the cache of 32 MB, and is not verified until a round or a poll names it. A batch keeps none of the rest of its reply in memory. | Another peer is asked after 400 ms at most, or in an older fetch after a quarter of its age, up to 2 s. A peer that is silent until another delivers is then asked last. One that says first that it has nothing is not blamed | `TestDataComesPastALiarAndASilentProposer`, `TestNobodyWaitsTwiceForAHolderThatFailed`, `TestAThirdThatIsAskedFirstCannotDrawOutAFetch`, `TestAFetchGetsPastEveryFaultyPeerInAFewMinutes`, `TestLateRepliesTakeLittleOfTheVerifiers`, `TestABatchDoesNotKeepThePaddingOfItsReply`, `TestALateReplyBringsNoEmptyBatchIntoThePool`, `TestAPeerWhoseReplyIsOverdueIsAskedForNoMore` |
| Peer | Reminders, or false replies to them | 64 kB, and under twice that allocated; nothing is kept or fetched | 1,900 lookups in memory each, and their number is not limited. While cuts pass over one of the node's batches, it can have one window of that lane, half a second of its share at capacity, sent again once a second | `TestTheLargestReminderCostsAboutItsSize`, `TestOnlyItsOwnersReminderKeepsABatch`, `TestAReminderHasOneWindowSentAgainAtMost` |
| Peer | A request for a step's fingerprints | None: the reply, of up to 2 MiB, is kept anyway, and the mesh bounds unwritten ones | An equal share of 4 MiB a second, and up to 128 comparisons a request | `TestRequestsForFingerprintsShareARate` |
| Peer or follower | A request for the newest height | 16 bytes | A lock and two allocations each, and their number is not limited | `TestARequestForTheNewestHeightCostsOneSmallReply` |
| Peer | Result reports | Its last 64 for each application: 2 MB an application for a third of 100 validators | Under 8 bytes allocated for each that it sends, and their number is not limited | `TestAFloodOfReportsKeepsLittle`, `TestLiarsUnderAThirdDecideNothing` |
| Peer | Notices, when it is not its turn | Two manifests | Parsing each. Two at once wait up to 1 s for their height, and fetch nothing | `TestAFloodOfNoticesKeepsTwo` |
| Peer | A poll, when it is not about to propose | 64 kB | 1,900 lookups in memory | `TestOnlyAComingProposersPollIsFetched` |
| Peer | Batches for the next proposer alone | As for batches in its lane | One fetch in a round, of half a second of the lane's share at capacity. After a larger one the voter complains of every lane for 5 s. If the faulty pass for voters, those who complain of a lane together fetch less than that of it unwarned at each height, and have one round trip's warning of the rest. | `TestOnlyAWindowOfALaneIsTakenOnTrust`, `TestComplainersTogetherFetchLessThanAWindowOfALane`, `TestPassingForVotersCostsAHeightOneRoundTripAtMost`, `TestALargeSurprisePutsEveryLaneInDoubt`, `TestWithheldBatchesAreFetchedBetweenRounds` |
| Peer | False or endless replies to a node that catches up | 2 long replies of up to 128 MiB at once to the replay and 2 to the backfill, each twice while it is joined, and 2^20 results parsed from each; a first page of 5 MiB for each other request | A further request, after 0.5 s at least. It is then asked last for 10 s, and spends none of the backfill's pace | `TestAPeerSendsFewLongRepliesAtOnce`, `TestMoreResultsThanASubBlockCanHaveAreNotParsed`, `TestALiarCannotSpendTheBackfillsPace` |
| Proposer, with peers | Full cuts, and false, late or no stripes of them, to a node that catches up | For each of 4 cuts at once in the replay, and 4 in the backfill: the cut, 32 MiB that is not yet verified, and a page of 5 MiB for each request, of which a round has 8, or up to 32 among many validators, and their retries. Other heights hold one page, and as much from the log, but for four that may have read a whole cut | A further request for each liar, which is then asked last for 10 s. A peer rests for as long as it took, and for a minute if another has overtaken it. 90 heights with 30 full cuts take 3 to 10 s of simulated time | `TestFullCutsAreFetchedFasterThanTheChainCommitsThem`, `TestAFalseBatchInAStripeIsBlamedOnItsSender`, `TestBatchesThatTheLogHoldsAreNotFetched` (the time, not the memory) |
| Peer | False chunks, or false digests of chunks | 4 chunks of 16 MiB for each application, from each peer asked. None reaches an application that cannot check it | A further request. An import by choice ends when the replay would have, and the replay then has nine times as long. Liars that alone have a height drag out an import that is a must, at 4 chunks in 10 s | `TestALiarThatDripsChunksCannotHoldUpAReplay`, `TestAnApplicationIsRestoredPastABadPeer`, `TestAnApplicationThatCannotCheckChunksGetsNoFalseOne`, `TestAnImportByChoiceThatNobodyServesLeavesNoTrace` |
| Peer | False claims that its copy of an application is stuck | None | Nothing, unless an honest voter's own copy is later than [Patience](../../docs/design/rounds.md): a third can then end its wait two trips sooner, and have the second round leave that application out | `TestOnlyTheFirstRoundGivesUpEarlyAndOnlyWithoutAQuorum`, `TestLiarCannotCensorByClaimingToBeLate` |
| Proposer | Proposals, for any turn of its own | A block of 1 MiB, under 8 MiB to refuse (measured); the first of each of 17 rounds is kept at the open height, and of 9 at the next | They count among the 6 × (round + 8) votes of a sender that are checked at a height. Each costs the signatures of a polka and a commit, and 22 µs (measured, n = 100; it grows with n²) to find a far round's proposer | `TestProposalsForFarRoundsAreNotKept`, `TestAJunkBlockCostsLittleMoreThanItsSize`, `TestJunkInEvidenceCostsLittleMoreThanItsSize`, `TestTwinBlocksStopNobody` |
| Proposer | A block of any time, or with a draw of its choice | As for any proposal | Its own round. No honest vote takes that time, and the draw takes 0.1 ms to check (measured) | `TestARefusedBlockDatesNoVote`, `TestAProposerCannotChooseTheDraw` |
| Proposer | An answer to the roll call, and then nothing, or a late or split proposal | None | 0.5 to 1.4 s at each of its turns, with 100 validators 80 ms apart. Behind a full backlog, by [the waits](../../docs/design/rounds.md), 3 s or more in the first two rounds and about half of that in the third. More from a height's fifth round | `TestAChosenThirdCannotKeepHonestBuildersOut`, `TestHonestBuildersSeldomWaitLong`, `TestATraitorCannotChaseLocksFromRoundToRound` |
| Proposer | Polls of batches that the node lacks | For each such proposer, eight prefetches of 3 MB, which is up to 130 MB parsed. On disk, 32 MB and those eight at each height | An equal share of 32 MB a second fetched or read from the log, in which a signature counts as 1 kB. Each prefetch ends within 2 s. If it makes a peer take a second to serve one, no prefetch asks that peer for up to 10 s. By polling the same batch it can put off another's prefetch by two round trips, and by using up the node's share at its peers [by seconds](#what-is-not-defended). A round's fetch waits for neither. The rate is paid afterwards, so the eight may bring 24 MB at once. They are verified after what a round waits for, and leave the lanes half of the rest. | `TestABurstOfPollsHoldsUpNeitherAVoteNorTheLanes`, `TestARoundsFetchDoesNotWaitForWhatPollsHaveCost`, `TestPrefetchesLeaveARoundsFetchItsPlaceOnALink`, `TestPollsCannotTurnHandOffsAwayFromHonestValidators`, `TestPollsCannotKeepAVoterFromFetching`, `TestOnePollerCannotKeepAnothersBatchFromBeingPrefetched`, `TestPollsCannotFillTheDiskWhileTheChainStandsStill`, `TestPollsOfOldBatchesCannotFillTheDiskWhileTheChainStandsStill`, `TestPollsOfBatchesInTheLogArePaidFor`, `TestAPollHasABatchVerifiedThatIsOnlyInTheCache`, `TestPollsTakeAThirdOfTheCapacityToVerifyAtMost` |
| Proposer | A cut, in a proposal or a notice | 32 MB, which is up to 175 MB parsed: for each of two notices, for the proposal, and for the valid block. The cache keeps a weight of 32 MB more. | The round's wait for data, or 1 s for a notice. Each signature is checked once. A repeated or empty batch ends the work. Proposers whose cuts wait to be verified share the workers equally. Each cut is written to the disk. Once 128 MiB have been for one proposer, nothing more is fetched for it until a height is decided, except the valid block; nor anything from the fifth round of a height that a dispute has halted. | `TestALongSplitStoresNoCutOfItsLaterRounds`, `TestASpentAllowanceKeepsNoHeightFromBeingDecided`, `TestWhatIsWrittenForAProposerIsCountedOnceEvenIfItsCutFails`, `TestADisputeStoresNoCutOfItsLaterRounds`, `TestAnotherProposersNoticeDoesNotHoldUpAVote`, `TestInvalidCuts`, `TestACutOfEmptyBatchesDoesNotHoldTheLock`, `TestCutThatOutweighsTheCacheIsVerifiedOnce`, `TestACutThatIsOrderedAgainAndAgainIsSeldomLoggedAgain` |
| Proposer | A valid block whose data a voter lacks | One megablock, until the height is decided | The time to fetch it once, with up to 12 copies of a reply on a slow link. From the fifth round no new block is accepted beside a valid one | `TestATraitorCannotMakeBlocksValidFasterThanAVoterFetchesThem`, `TestBlocksThatAreValidByTurnsAreAllFetchedInTheEnd`, `TestOneTraitorCannotHaltTheChainWithDataThatIsSlowToFetch`, `TestAValidBlockIsDecidedHoweverSlowTheLinkOfAVoter` |
| Proposer | Cuts full of junk bundles that it does not run | As for a stranger's bundles; the oldest of the fullest application are refused | One byte a height for each that waits | `TestAFloodOfBundlesOnOneApplicationHoldsUpNoOther`, `TestAHeightCopiesNoBacklog` |
| Proposer | False hints (`overruns`, `full`) | 64 positions | One pace (150 ms) more W in the next height's rounds; a named bundle runs last, and when its retry is due. With junk that they do not run, two in a row can narrow [the door](../../docs/design/scheduling.md#the-door) for a set of applications until an honest height has run it | `TestAFalseOverrunCostsABundleNoHeight`, `TestAFalseOverrunDoesNotWaitBehindTheTrueOnesOfOtherApplications`, `TestTheDoorStaysOpenUnlessTimeIsWhatLacks`, `TestTwoFalseFullsInARowNarrowTheDoorForOneHeight` |
| Proposer | A small megablock that settles a little of many full cuts | Its own size, for a reader or a replay. No earlier cut or record is loaded | Its own size | `TestReadingASmallMegablockTakesLittleMemory`, `TestRecallHoldsOneCutAtATime`, `TestLateWorkIsReadWithoutTheCutsThatOrderedIt` |
| Proposer | A cut that it leaves waiting | One copy of it, 32 MiB, which is also written to the disk and counts against the retention | 0.5 µs for each transaction ([measured](../decisions/late-work.md)) | `TestACutThatIsLeftWaitingCountsTwiceAgainstTheRetention` |
| Proposer | Full cuts, which a node later replays | A weight of 96 MiB of fetched cuts, and one cut more; a weight of 320 MB held for applications that lag. Parsed, they take under 2.5 times their weight. Up to 128 heights that are still being fetched come on top. Four of them may be full cuts from peers, four from the log, and each of the others holds a page from each | A cut that was dropped is read from the disk again. The log may be 64 cuts, or 2 GiB, ahead of the replay | `TestFullHeightsAfterSmallOnesAreNotAllHeld`, `TestHeldMegablocksAreBoundedInBytes`, `TestFewCutsAreReadFromTheLogWhileTheirHeightsWait`, `TestHeightsOfDenseBundlesAreHeldByTheirWeight`, `TestDenseBatchesAreHeldForAHungApplicationByTheirWeight`, `TestAMegablockThatIsReadFromHistoryCountsItsBatches`, `TestLateBundlesAreHeldByTheirWeight`, `TestBatchesTakeUnderTwoAndAHalfTimesTheirWeight` |
| Proposer | Full cuts that each leave work waiting, which a snapshot or a backfill then fetches | 8 full cuts, and a window of records of up to 8 MB each | Each cut is fetched and parsed whole: up to 32 MiB for each height whose work waits | `TestSnapshotsAndBackfillsHoldEightFullCutsAtMost` |
| Proposer | A full block for an ABCI application, which peers then ask it to export | The block, 4 MiB unless `max_block_bytes` allows up to 32, for each of a peer's 4 exports in progress; nothing of it for any other chunk | A part of 8 MiB costs the reading of the whole block | `TestAFullBlockIsExportedInChunksThatFit`, `TestAChunkCostsAboutItsSize` |
| Application | A reply to a query, a dry run or an import | 4 MiB, and under 16 times that allocated; 8 queries and 16 calls of dry runs at once, so 96 MiB on the wire for one application and 1.1 GiB for twelve (computed, not measured) | 1 s for a query | `TestLateDryRunsDoNotPileUp`, `TestAnApplicationCannotMakeMuchOfAnAnswerInText`, `TestAnApplicationCannotMakeMuchOfFewBytes`, `TestEachMethodHasItsOwnLimit` |
| Application | A reply to Execute | 64 KiB, and 8 KiB for each leg asked, up to 128 MiB; no more results or purses than were asked for | That of decoding it | `TestAnApplicationCannotMakeMuchOfFewBytes`, `TestEachMethodHasItsOwnLimit` |
| Application | Any other reply | 64 KiB, or a chunk of 16 MiB | That of decoding it | `TestEachMethodHasItsOwnLimit` |
| Application | Slow calls, or none, in the passes | 32 MiB of bundles wait while it is behind | Others' bundles go first after 50 ms of its calls; a call that hangs is left after 200 ms | `TestASlowApplicationCannotStarveTheBundlesOfOthers`, `TestApplicationThatStallsInThePassesHoldsUpOnlyItsOwnBundles`, `TestBundlesThatWaitForAStalledApplicationLengthenNoWait` |
| Application | Nothing, on every node, while its work waits | Its queue | The cuts whose work waits stay on the disk until the retention has passed the repair. If they fill it, the node stops with room for a start. No receipt within the retention is lost | `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention`, `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` |
| Application | No reply to `Import` | 4 chunks | Nothing for other applications; the backfill waits 10 s | `TestAnApplicationThatHangsInAnImportHoldsUpNoOther`, `TestTheBackfillGoesOnWhileAnImportWaits` |
| Application | No reply to `Export` | 4 calls for each peer | 10 s for each of that application's chunks | `TestAnApplicationThatHangsInAnExportHoldsUpNothingElse` |
| Application | Slow replies while its node catches up | 128 megablocks or 800,000 transactions held for all that lag, and 3 being read | Nothing for the node; it reads each missed height once more | `TestASlowApplicationDoesNotKeepItsNodeFromCatchingUp`, `TestAnApplicationThatIsDownMakesNoOtherReadFromHistory` |
| Application | No reply, on every validator at once | None | One height of up to 382 ms in place of 151, at 80 ms between validators | `TestAStalledApplicationCostsBystandersOneShortWait` |
| Application (ABCI) | Any reply | 256 MiB, whose lists may weigh 64 MiB more, or 512 MiB for a block's results. This is in the adapter's process, not the node's. | That of decoding it | `TestADenseReplyIsRefusedBeforeItIsDecoded` |
| Application, to a client | A false proof | None | The read's tries; no node is taken for a liar | `TestAnApplicationsFalseProofMakesNoLiars` |
| Node, to a client | A reply other than a megablock | 16 MiB on the wire; at most 16 bytes allocated for each, measured at 8 MiB | 3 s, and another node is asked after 100 ms and two round trips | `TestALiarCannotMakeMuchOfFewBytes`, `TestAReadDoesNotWaitOutASilentNode` |
| Node, to a client | A megablock | 1.3 GiB resident for the largest and densest page, 256 MiB (measured); one at a time for each read, beside the pages that have been verified | 3 s, doubled by each node that runs out of time, up to 192 s; on a stream, 3 s of delay and one megablock more | `TestALiarCannotMakeMuchOfFewBytes`, `TestASlowMegablockArrivesInTheEnd`, `TestOneValidatorCannotHoldAFollowerBack` |
| Node, to a client | Settings that allow no calls | 8 connections. At most 600 reads are under way at one node, so an honest one never needs more | That of a node that is silent | `TestABurstOfReadsDoesNotUseUpTheConnectionsToAFarNode`, `TestAValidatorCannotMakeAClientHoardConnections` |
| Node, to a client | No window for a request, a socket that it does not read, or frames that break the protocol | A goroutine or two for each call, until the connection ends | None: a call ends with its context, and `Close` at once | `TestACallEndsWithItsContextThoughItsConnectionIsStuck`, `TestANodeThatTalksAndNeverReadsCannotKeepAClientFromClosing`, `TestAnOverflowedWindowDoesNotHangTheClient` |
| Node, to a client | An old certificate, to have it sign for heights that are pruned | None | It hears over a third of the power before it signs | `TestAnOldCertificateCannotLeaveAPaymentInDoubtForGood`, `TestOneValidatorsHeightIsNeverSignedBy` |
| Node, to a client | Text with escape sequences or new lines | Each such character is shown spelt out | None | `TestANodeCannotDrawOnTheTerminal`, `TestNoTextOfANodeReachesTheTerminalRaw` |
| Node, to a client | True answers from the past | None | Reads are 8 block intervals old, and as much more for each faulty endpoint that comes up in a row | `TestTheNearestValidatorCannotFreezeWhatAClientReads` |
| Node, to a client | `BACKLOG` with a long wait | None | 250 ms at a transaction's first try, doubling with each try up to 16 s | `TestFaultyNodesCostLittleAndAreSoonTrustedAgain` |
| Node, to a client | True certificates that nobody asked for | None | One verification for each transaction that it was sent | `TestAStreamCannotBringMoreHeightsThanItWasSentTransactions` |
| Under half of the power, to a client | That honest validators' transactions are missing | None | None | `TestALyingThirdCannotTurnTheClientFromHonestNodes` |

## What is not defended

**A third of the power.** It can stop the chain, and can make two honest validators decide differently. With more than two
thirds it can certify any state to a client. The validator set is fixed, so a stolen key cannot be replaced without a
new genesis, and old keys stay dangerous for as long as the network lives. No command yet carries balances or records into a new genesis.

**A returning node needs a link with room.** While a validator is over 16 s behind, it has the lanes [pause](../../docs/reference/peers.md), and fetches every batch from history. Nearer than that it is sent the new batches while it replays the old ones.
In simulated time it comes back over a link that carries the votes and 1.3 times the chain's transactions. On a thinner one the new batches come over 10 s late, and it asks for them as well, so it may stay behind ([a known issue](../../docs/known-issues.md)). Peers that send each large height just as another is asked for it can triple the time of that return.
A node fetches 64 heights in a round trip, so at 3 s it can follow blocks of 50 ms and no faster ones. A snapshot's first chunk must come within two minutes, which for the largest takes about 10 Mbit/s,
and copies can make an import over so thin a link take five times as long as its bytes need. A node that is behind gives no wrong answer, but it does not vote.

**Nothing is punished.** Equivocation is shown to the operators who saw it, and is not put on the chain. Split prevotes that
delay nobody can go unseen. A validator that answers the roll call can waste every one of its turns.

**A long run of faulty proposers.** The wait for an honest builder is bounded by chance, and [no order can bound it for sure](../decisions/proposers.md#how-long-honest-builders-can-be-kept-out).
With 33 faulty validators of 100, equal powers and the target rig's measures, this is how often it is over 10 s (`Example_longWaitsForAnHonestBuilder`, in package `rotation`):

| The faulty | With a fair lot and true measures, exactly | If they bend both, in a model of 200,000 heights |
|---|---|---|
| let their rounds run out | once in 5 h 55 min | They move no measure. |
| also build at the last moment | once in 74 min | once in 8 min, and 23 s at worst |
| split the vote, and use every wait to its end | once in 190 s | once in 70 s, and **69 s** at worst |

They bend the measures by dragging out the heights that they build, whenever those are 8 of the last 15, which is 9% of the time. Each such run raises the measure of a trip by half at most, or to 100 ms. The last row needs perfect timing, and has not been staged on engines.
They bend the lot because a builder sees the draw that it would add, and can leave the turn to an accomplice. The model leaves out that it can also give it to an honest builder: by arithmetic a third can thus have the first round of 43% of the heights, at the price of those turns.
All of this is without a backlog, which lengthens the waits.
Nobody proposes twice in a height before all have once. So if the honest power is in a few hands and their rounds fail, every small faulty validator has a round before they have another.
Proposers are known seven heights ahead. Whoever can corrupt or silence validators within that second can fail 33 rounds in a row.

**Work that a coming proposer can cause.** With a faulty third, one of the next dozen proposers is nearly always faulty. By polls it can have every validator fetch and store 32 MB a second that is never ordered, or verify 28,000
signatures a second. That uses the victim's share of what its peers serve to prefetches, as do polls of batches that do not exist, which are each sought up to a dozen times. A round's fetch has another share and does not wait for them, though it asks last a peer that they have made late, unless that is its proposer. Other prefetches do, for seconds among 100 validators, and what they miss is then fetched in the round. It can put off a prefetch by two round trips, which moves the newest withheld
batches back into the round. As the proposer of a height's first or second round that is not skipped, it can name three cuts in notices, which are verified ahead of the lanes. By naming batches that it has invented it can make honest validators complain of every lane, which then waits a round trip and up to 50 ms more, for 5 s after each turn. Liars that a quorum needs can make that two round trips, and while the
faulty answer no poll, every lane waits for the slowest honest validator.

**Complaints that come just before a cut.** The faulty can complain of every lane to each proposer alone, too late for it to poll. Its cut then has only what it had polled for being overdue, which a batch is after
two block intervals and 200 ms, or twice that once a proposer has named it. With 10 of 31 doing so and ordering nothing themselves, in fake time, honest batches waited 0.8 s at the median and 1.4 s at the p99, where a calm has 0.26 and 0.32 (the siege `ambush`).
One liar is enough while the other voters are no quorum.

**A voter on a thin link.** If the faulty do not vote, a height stays open until every honest voter has fetched the valid block's data, which may be 32 MB of their choosing. They can make several blocks valid at one height, one for
each round until the fifth or until the first such block is known to all, and a voter fetches those one after another.

**Slowing a returning validator.** A proposer may name batches that were ordered before. Nothing in them runs again, and the voters have them on disk, so a cut of 32 MB costs it no bandwidth.
A faulty third can thus commit 76 MB a second. A node that catches up takes from its own log and lanes what it can reach from a run's tip, and fetches the rest of a large cut from 8 to 32 peers at once, chosen among all the validators.
In simulated time, at 80 ms and with a thirty-fourth of each server's rate, it fetches such a chain about twice as fast as that grows, although it holds none of the batches and the faulty lie, stall or dawdle
(`TestFullCutsAreFetchedFasterThanTheChainCommitsThem`). That test charges nothing for the node's own link, disk and hashing, and has not been repeated on machines.
It fetches four such cuts at once, so among 100 validators it gains from about 17 Mbit/s a connection, or 24 beside liars ([the arithmetic](../bugs/history/catch-up-slow-connections.md)). A node that cannot take in 76 MB a second from its honest peers can be kept behind ([a known issue](../../docs/known-issues.md)),
since the faulty can send new batches to all but their victim. It gives no wrong answer, and this alone cannot halt the chain: when its vote is needed, no new cut is decided, and it catches up.
Each such cut also counts against every node's retention, though the log takes its batches again only once in about 130 heights.

**Validators whose measures differ widely.** Each derives its waits from its own measures, so a voter may give up before a proposer is ready. [Late rounds share one allowance](../../docs/design/rounds.md), which ends that by the sixth round,
or by the 33rd if the proposer also waits out an application. Those rounds can take tens of seconds. Where a trip takes a second, the shared wait for locks is too short until the 19th round, which a traitor can use once four rounds have failed:
one of four kept a height open until the 15th round, for over 3 minutes (`TestAChaseInLateRoundsEndsOnceTheWaitForLocksSuffices`).

**A measure that the faulty have made too short.** While 33 of 100 have built 9 or more of the last 15 heights, they can make half of the honest validators [measure the least trip](../decisions/budget.md#a-third-that-bends-the-measures).
Where an answer to the roll call takes over 125 ms, honest proposers are then passed in a height's first four rounds. Staged, that was over within 15 heights.

**Very slow links.** The waits of a round, of an ask and of a remote signer grow until they suffice, so consensus itself decides under any bounded delay. But a connection opens only up to a round trip of 8 s.
If a quorum needs slower links, the chain halts until they are faster. A node stays [current](../../docs/run/operations.md#phases) only up to a round trip of 4.5 s to a quorum, and beyond that refuses submissions and reads of the newest state, for part of the time or all of it.

**A burst on a thin link.** A lane [learns what its links carry](../bugs/lanes/lane-outruns-its-links.md) only once they are 5 s behind, and forgets it after 30 s of light load. Until then it admits up to its credit, which is 51 MB among four validators.
What the links cannot send of that within a transaction's life expires, and the validator refuses all else until they have sent it. With links of under 1 MB a second, lower `capacity`.

**Requests that outlive their round.** A faulty proposer can make a voter ask honest peers for batches, and those requests are not cancelled with its round. By reading, they can delay that voter's next fetch from such a peer by up to 10 s.

**Spam.** There are no fees, and a key costs nothing. Valid transactions are bounded by lanes' credit and by each connection's
quota, and not by who sends them. Many connections can crowd others out of one validator, and a Byzantine validator can
fill its lane, and hand others more, with transactions that everyone must verify and store. A record costs its sender nothing, so **anyone can use up an application's
[room to grow](../../docs/run/operations.md#the-size-of-the-state)**, for good: the default holds about 300,000 lots, which are 10 MB of bundles. That application then takes no new account, name or object until it is upgraded, and all else goes on.
Only applications on the kit have that limit. An ABCI application, or one written on the bare protocol, must bound its own state. With a fresh key for each, a flood of bundles competes on equal terms with the other bundles
of the applications that it uses, and can have some of those refused. Three attacks do more harm than their size explains. The figures are from the scheduler's model.

- Two proposers in a row can add bundles for some set of applications, run none, and say that their megablocks are full. The door then refuses most bundles for that set, until an honest height has run them all.
  If one proposer in four adds 300, about 5% are refused and must be sent again, and 15 to 19% if one in three does. With 2,000 it was 16% and 41%, before the door was last tuned.
- In a surge, a chain of bundles from fresh keys that is 2% of the traffic cuts what settles in its applications by 65%. At a sixth of that load it only makes heights longer.
  Others are sifted from it, up to 1,500 new links a height with legs of 20 µs. With 3,000, or with 700 whose legs take 100 µs, the door refuses five in six for its set of applications, links or not.
  A real validator on three cores did so too. With 400 links of 16 legs under way from 80 keys, it refused 6% of another key's bundles of two legs for that set, and 55% when the cores were crowded. With 2,000 it refused 81% and 92%,
  and on crowded cores a client that kept trying needed up to 53 s. Those that it admitted, and all for other applications, settled in about half a second at most.
- The door learns what bundles cost only once they are ordered. Of 50 that were admitted together with 3,000 whose legs take 40 ms, 36 expired.

**Floods at the API.** Unless it lists [members](../../docs/run/operations.md#members), it authenticates nobody. Its [shares](../../docs/reference/api.md#limits) go by address, so an attacker with hundreds of them, or with the address of an honest
client, can still end that client's calls or its connection, or keep its large requests out. It takes fewer to close the connection of a busy gateway: about 20 addresses if that has 1,000 calls
under way, and 200 if it has 100. With members, a stranger is refused before it holds anything but a request. From its first call on, a member's connection has places and a rate that strangers do not share, so the API's bounds on requests
then hold once for strangers and once for members. Strangers with hundreds of addresses can still slow a member's new connections. Submissions have no part of that rate to themselves. Nothing here helps against a flood that fills the link itself.
A flood also takes cores from consensus if there are none to spare. Six kinds at once, at a validator that every quorum needed, held up payments for up to 28 s when three validators and the attacker shared four cores.

**Floods from peers.** What a peer sends is decrypted and parsed as fast as it comes, so it takes cores in proportion. With three validators and the attacker on three cores, one faulty validator and one follower took a node that every quorum needed
to 2.1 GiB resident, and payments never paused for over half a second. Sixteen faulty validators took it to 2.6 GiB and 1,140 descriptors, and with all kinds of flood at once held up payments for up to 15 s. No answer was wrong, and only valid transactions took room on the disk.
`TestFloodsOfAFaultyValidatorAndFollowerStayWithinTheStatedCosts` stages these floods: all of them with `-long`, and from more validators with `-peer-flood-peers`.

**Costly reads.** Answers have [a quarter of the cores](../../docs/reference/api.md#limits), beside the two that reading requests can take. A read of history is charged only afterwards, so new addresses can take that up to its ceiling, which is half as much again.
One host cannot. Dozens can for a while, and ever new ones for as long as they come: everybody's reads of that kind then wait, or are refused, unless the node serves only members.
The collector's work is not charged. Nor is an application's own time: a query that takes it a second costs as little as any, and eight can run at once.

**What a client spends on liars and on expiries.** A false megablock is found out only when all of it has come, and the largest takes 1.3 GiB.
A transaction that expires unordered is sent to every node once, since over a third of the power must sign that it lapsed. In a surge that lasts beyond half a window, that multiplies the refused bundles by the number of nodes.

**Snapshots for a node that is far behind.** An application on the kit leases at most four heights to importers, and four hostile peers can take them all.
An import that outlasts the heights that are kept anyway, about 30 s, must then wait for the next multiple of 4,096 heights, which is kept for everybody until the second after it.
That is up to 8.5 minutes at the default interval, and the import then has at least as long, whenever a liar lets it begin. An application that has once refused a lease keeps those two states in memory until it restarts. Liars that alone still have a height can also drag out an import that is a must, at four chunks in 10 s.
One peer's word that a height is gone moves an import to a newer one, if it has no chunk yet and every other peer in reach has declined too: after 4 s, then 8, 16 and 32, and then no more.
So while no honest copy is ready, a liar can cost an import four waits of under two minutes each. Otherwise a height is sought for two minutes, unless over a third of the power say that it is gone.
An ABCI application leases nothing: an import must end before the peers' copies take their next snapshot and delete this one.
