# A second reading of every test that changed after be37683

The reader was a model that wrote none of these changes. It compared each function, constant and variable of the tests, the harness and the simulation at be37683 and at 36d1c356,
apart from moves, renamed helpers and `SkipIfShort`. About 360 differ. Most only follow a new signature or path, or add a check, and are not listed. [Later commits](#after-36d1c356) are at the end, and mend some of these.

## Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| `TestWithheldBatchesAreFetchedBetweenRounds` | That at most 2% of verifications wait for withheld data. With terms it was 2.07% (1.5% at be37683), and the limit became one on time. Then prefetching was deleted. `TestWithheldBatchesCostNoRoundAndAHeightOneRoundTripAtMost` lets every height wait for a fetch. | A property was given up by design. The successor bounds the cost by the mean of the heights, and not each. |
| `TestThePaceOfASurgeCountsTheConfirmation` | That at most 5,000 of 15,000 bundles run. It allows 7,000, and 6,272 do. | The limit was raised after the code changed. It should bound the height's time, which is what the pace is for. |
| `TestMelee`, `TestADamagedJustificationDoesNotHaltTheChain` | That the chain goes on after a power failure that also takes the memo. Each now keeps the memo. | The [ruling on reboots](../decisions/rolled-back-disk.md) forbids the old demand. But the melee now has no reboot at all, so it no longer checks safety across one. The simulation and `memo_test.go` do. |
| `TestAnAbsentProposerCostsOneTrip` | That two absent proposers came in a row, in each of ten faults. | `TestPausedProposersAreFoundOutTogether` covers runs only for paused proposers. The bound on time is unchanged. |
| `TestAPeerThatAnswersEverLaterCannotKeepANodeBehind` | Its peer read the node's patience. It now learns it from outside, or takes one of two fixed delays. | The limits are the same, and there are three times the cases, but the attacker knows less. |
| `TestMemoryStaysFlatUnderALease` | Flat memory while no save happens. It now saves at each height. | The log of past states needs the saved state, so memory is bounded only between saves. |

## Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| The simulation's operator, `attendReboots` | It runs `recover-signer` after a reboot. | It acts only in a calm, after a second without a height, and when the node waits for faulty validators that could hide a quorum. Any other halt still fails. The key then counts as forgetful, so it may sign twice where a recovered one may. |
| The simulation's `isWhole` | A key may bar rounds by itself. | Only after a reboot, with its record not lost, and beside a validator small enough. |
| Three planted bugs of wiped validators | They are caught as `lemma`, not as `double signature` or `current`. | Each must still be caught. |
| The simulation's watchdog, `TestATraitorsRequestsCannotKeepARealNodeFromCatchingUp` | They count time without waits for a core, and 720 heights for 90 s. | The same on an idle machine. |
| `TestARecoveryVoidsNoBlockThatEveryNodeHasLost`, `TestARecoveryDoesNotSignAgainInRoundsThatEveryValidatorHasForgotten`, and six tests that recover everyone | They give `--void-above`. | The first two demand no signature without it. With it a local key may sign again, as the handbook says. |
| `TestAPauseDoesNotUseUpTheWaitForWitnesses`, `TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk`, `TestAnEarlyReplyThatIsNoAnswerIsNoWitness` | Other powers, or a reboot. | Without that the wait that they test would not happen. |
| Three tests of a backfill beside a failing keeper | It is not done after ten minutes, and is after the keeper heals. | Stricter. |
| Three tests of an absent archive, and the bare API's audit | They take it off the lists. | The assertions are the same. `TestAListedArchiveComesBackFromALongOutageWithoutAGap` has the listed case. |
| The scenes of catching up | They run from outside the package. | Rates, delays and limits are the same, with the old constants written out. Those of the newest heights have a second delay. |
| `TestATraitorCannotMakeBlocksValidFasterThanAVoterFetchesThem`, `TestEveryManifestWithinReachNamesTheSameProposers`, the simulation's rota | They follow terms and deputies. | The first only waits for a turn at which its attack works. Settled turns are compared in full, and the rota now checks the draw's proof too. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | It fills the last of the disk itself. | It first demands that the node stops admitting. |
| `TestALyingThirdDelaysHonestLanesByAFewTrips`, `TestBundlesThatMissedTheRehearsalAreScoutedTogether`, two tests of strangers at a signer's port | New set-ups. | The limits are tighter. The first lost the tactics `invent` and `frame`, which needed polls. |

## Gone

| Test | Successor | Verdict |
|---|---|---|
| `TestAnArchiveAwaitsAKeeperThatFailsForLong` (marked) | `TestNoValidatorPrunesWhatAListedArchiveLacks`, `TestANewArchiveGetsEveryReceiptFromAKeeperThatReturnsAfterHours` | As ruled. Two hours for half of one, but a new archive gets only the receipts, and not the states. |
| `TestAMendAwaitsAKeeperThatFailsForLong` (marked) | `TestADamagedHeightReadsAgainSoonAfterItsKeeperHeals` | As strict, and across a restart. |
| `TestAPeerThatNeverEndsItsReplyHoldsABackfillOnlyForAWhile` | `TestABackfillNamesAPeerThatNeverEndsItsReply` | Inverted, as ruled. |
| `TestAttackOnPatience` | `TestManyDraggersCannotKeepANodeBehind`, `TestHeightsOfMixedSizesAreNotFetchedTwiceOverAThinLink` | All ten scenes, with the same limits. The draggers know less, as above. |
| `TestARequestThatHasFailedGoesToAPeerThatIsKnownToAnswer` | `TestACopyGoesToAPeerThatIsKnownToAnswer` | As strict. |
| `TestAStripeDoesNotQueueBehindAFirstPage` | `TestAStripeDoesNotQueueBehindAPage` | As strict. |
| `TestAnIdlePeerIsAskedForANewHeightBeforeACopy` | `TestAPeerIsAskedForANewPieceBeforeACopyUntilItHasOvertakenTheHolder` | The new rule, bounded from both sides. |
| `TestARequestFromBeforeTheSpreadGoesOnceToAnyIdlePeer`, `TestOnlyAPeerThatIsOvertakenWithoutCauseIsPassedOver`, `TestAPeerThatWasOverdueIsNotAskedBeforeThoseThatWereOnlyTardy` | None alone | Their rules are gone. The scenes that those served remain. |
| Five tests of what a follower remembers having passed on | `TestAFollowerNeverSaysBacklogButGivesItsDelay`, `TestABundleThatAnEarlierRunMayHaveAdmittedIsNotRefusedAsBacklog` | As ruled: a follower remembers nothing. |
| `TestTheDocumentsLinkOnlyToFilesThatExist`, `TestDependOnTheSources` | `TestTheDocumentsLinkOnlyToFilesAndHeadingsThatExist`; the harness's `dependOnSources` | Stricter; the same. |
| `TestNothingIsRehearsedUnderADeepBacklog` | `TestABundleThatWaitsIsScoutedOnce` | Its rule is gone. The successor bounds the same waste. |
| `TestReportsOnFullLanesCostACutLittle` | `TestHoldingsOfFullLanesCostACutLittle` | The same limit. |
| `TestWithheldLaneIsFetchedInOneRoundAndThenBetweenRounds` | `TestWithheldLaneIsFetchedInOneRoundAndThenLeftOut` | It follows the loss of prefetching, above. |
| `TestPeersThatComplainOfALaneAreAskedForItLater`, `TestOnlyPrefetchesYieldToAnotherSourcesOverdueRequest` | `TestANeighbourThatHasHelpedSparesTheProposer`, `TestNoFetchYieldsToAnotherSourcesOverdueRequest` | See [below](#the-deleted-tests-one-by-one). |
| About forty tests of polls, complaints, doubt and prefetching, in `lane` and `engine/jam_test.go` | `lane/holdings_test.go`, which has eleven | The messages that they attacked no longer exist. Slander, forks, the window and slow validators each have a successor. [Each is listed below](#the-deleted-tests-one-by-one). |

Two marked tests of the first release's wrong results are still marked, and have no successor: `TestAnArchiveGetsAPageThatTakesOverEightMinutes` and `TestALiarLeavesABackfillAStretchForAnHonestKeeper`.
The backfill now says that it is unfinished in both cases, so they are listed among the nodes that stay behind.

## The audit's own rule for P11 was wrong

At be37683 one run found 32 transactions with "neither a receipt nor a lapse". The audit gave itself 15 s to settle what was open, but began to count before its last streams had ended.
A stream may wait 40 s for a lapse, so after a late stall no time was left, nothing was sent again, and the audit stopped before those transactions could expire.
To check that, the last job was made to take 16 s after the fault "kill half", with the program of be37683. The audit as it was then blamed 715 transactions. With the 15 s counted from the last job's end, it blamed none.
The rule and the 15 s are otherwise unchanged. The reader made this change, and another model that read it found the rule no laxer.

## After 36d1c356

Another model that wrote none of them read the whole difference of the tests, the harness, the simulation, the models, `trial` and `.ci/run` up to abfa9df6, and the new files but for a few of the last.
Where an assertion was gone, it put that back in a scratch copy and ran it. Changes that only add a check, or follow a signature, are not listed.

### Mended since the first reading

| Test | Now |
|---|---|
| `TestThePaceOfASurgeCountsTheConfirmation` | It bounds the height's time by three quarters of the pace, where it counted bundles. 6,380 run in a reckoned 112 ms, of 112.5. With `legWork` set to 0, all 15,000 run and it fails. Its 2 µs a leg are the product's own figure, so it cannot show that figure wrong. |
| `TestMelee` | `TestMeleeAcrossReboots` checks safety across reboots again. |
| `TestALiarLeavesABackfillAStretchForAnHonestKeeper` | It passes unmarked, against the planner, with a keeper that comes late. |

### Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| `TestEveryValidatorIsReplacedUnderLoad` | That a removed validator stops being ready. That went when it came to stay connected for 64 heights. | Needless: with the assertion back it passes, and no other test had it. It is restored. |
| `TestAnArchiveSkipsNothingThatAPeerIsStillSending` | That twelve heights arrive. It looks only at the first. | Needless: all twelve do. It is restored. |
| `TestNoLiarHoldsAnArchiveForGood` (gone) | That a liar which declines at the last moment cannot hold an archive. | Its other two liars are in `TestLiarsThatTakeTurnsHoldAnArchiveNoLongerThanOne`, with one hour for two. This one had no successor, and now has `TestALiarThatDeclinesWhatItListsHoldsNoArchiveForGood`. It holds the archive for 38 minutes. |
| `TestAPeerThatClaimsEveryHeightHidesNoKeeperAndIsNamed` | That the backfill ends beside that liar, after a few claims. | As ruled: no peer ends a want. The status must name the liar. |
| `TestAnImportThatAlwaysFailsAndKeepsItsChunksGivesWayToANewerHeight` | That the import gives way within 25 heights. The chain now grows by 170 between tries. | It was marked, so nothing that held is lost. But the bug is bounded to 512 heights, and not gone. |
| `TestAnArchiveComesBackWhileAnApplicationIsDown`, `TestAnArchiveComesBackBesideAnApplicationWithoutSnapshots`, `TestABadSectorOfItsOnlySourceKeepsNoFollowerFromItsSnapshot` | That an archive's history waits for its applications and keepers before it jumps. | By design only its applications wait. `TestAnArchiveReturnsWithoutAnApplicationWhichLaterRunsAllThatItHolds` shows that they lose nothing by it, but only on the kit. |
| `TestMembersNeedCredentialsThatTheNetworkCannotRead` | That a member without credentials is refused at the start. | By design: it is nobody, which `TestDeletingAMembersLastTokenRevokesIt` now demands unmarked. |
| `TestHoldingsOfFullLanesCostACutLittle` | Its limit on CPU time under the race detector. | That measured the detector. Two other stages run it. |
| `expectBack`, in three tests of upgrades | That no stall was reported before the first receipt. | That is before any step of an upgrade. Every other alarm still counts. |
| `TestADamagedFileEndsInARecoveryOrAClearStop` | Every receipt as soon as the node votes. It now asks once the backfill is done, and does not run under the race detector. | A node that has leapt may say *pruned* meanwhile. But a false *unknown* in that time would pass here too. The black-box audit asks throughout, for seven kinds of file. |
| `TestAuditOfTheBareAPI` | That somebody sent every transaction. It leaves out as many applied node legs as there are validators. | They adopt the charter. It does not check that they do, which the black-box audit's rule `charter` does. |
| `.ci/run` | From e9f5c5c8 on, the stages `smoke` and `byzantine` had no code. | The first reading did not cover this file. b0db027d restores them. |

### Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `TestWhatIsAdmittedInASurgeSettlesSoon` | Two heights' worth may wait, for 1,800 bundles. | That was two heights' worth. The surge of 2,700 must settle in 4 heights for 8, and there is a larger one. |
| `TestAnArchiveSkipsNothingThatAnAbsentValidatorMayHave`, `TestAnArchiveSkipsNothingThatAValidatorFailsToRead`, and the tests that use `firstState` | The history jumps, and an application's copy must wait. | The scripts and times are the same, and the first height must still arrive. |
| Two tests of a descent below what nobody has | They run the node's own backfill, where they stepped one by hand. | The same heights and results must arrive. |
| `TestALongReplyIsNotGivenUpWhileItsPagesArrive`, `TestAnImportThatMovesOnSkipsNoResultsThatNoPeerSupplies` | Other constants. | They have the same values. |
| `TestTheClientCanReadTheMegablockThatEndsAnOutage` | It knows a full queue by its words, and not its code. | That is only its set-up. |
| `TestHoldingsGoOnlyToComingProposersAndShareTheBatchesPackets` | It waits 7/4 of a period, for 5/4. | It follows the sender's wait for a vote. No holdings may leave alone, as before. |
| `TestNoFormRunsWithoutItsMeaning`, `TestACouncilOfTwoInThreeKeys` | Feeds, prices and upgrades have left the lists of what is not built. | They are built, and have tests of their own. |
| `testdata/forgeries.json` | Each forger has 256 heights at once, for five times 12. | In 12 it mostly drew no term. It also keeps its turns when it lags. |
| The simulation | Some motions change the roster, applications leap, and two lemmas check the wants. | Both moved plants must still be caught. A roster changes only by scaling every power, so no seed has other validators than its first. |
| The bad day's rig | A message whose topic rides with a vote costs no CPU. | It follows the product. Its figures rest on that assumption. |
| `TestOnlyOverAThirdOfTheLanesCanShowThatANodeIsBehind` | Its floods have valid signatures. | The sizes and verdicts are the same. Two new rows demand that forged floods show nothing. |
| `TestAStrangerCannotKeepAPayeeFromItsMoney`, `TestAStrangerCannotKeepAnAccountFromItsReferences` | They pass unmarked, with a founder for the victim. | The old demand stays, marked, in two tests of a newcomer. So the bug is narrowed, and not gone. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | It settles twice the later retention before it takes the room away. | The room, the retention and the bound are the same, and there is always something to prune. |
| `TestMegablocksAreEncodedInTurn`, `TestOperatorsAddAValidatorAndReplaceKeysWithTheCommand` | Each waits for its last step to end before the next. | No limit has changed, and neither bounded that time. |
| The simulation's `isWhole` | A record that has signed above its abstention is whole. | The operator then helps less often. |
| The bad day's attacks | Its nodes leap, and the third that shuns also hides its holdings. | The limits, seeds and loads are the same. |

### The audit's own rules

The reader changed four, for the reasons in [the runs' record](audits-after-be37683.md): the twin's, `reach`, and the waits for open transactions and for a halt. Another model read those changes and agreed.
It did not read the later allowance in `reach` for a copy that trails its node by 16 MiB. That follows a promise which the product has narrowed: an application that crashes under heavy load may now leap over heights that it had served.

## After abfa9df6

A model that wrote none of these read them.

| Test | Change | Verdict |
|---|---|---|
| `trial`'s spike hook | A call without a sender is no longer the carrier of a spike that has none. | No workload asked for those stalls, and they hid a spike that never fired. As strict. |
| The simulation's `couldHideAQuorum` | It counts half of the power in the powers' common unit, as the product does. | It allows only what it already allowed for the same powers divided by that unit. |
| The audit's rule `reach` | A copy that trails its node by 16 MiB may leap. | It follows the narrower promise, by the audit's own count of bytes. |

## After f65af9c1

A model that wrote none of them read the difference of the tests and the harness from f65af9c1 to e9c00b79, that of `trial`'s checker to c2e09d58, and what the earlier readings had left.
No workload of be37683 has changed, and no test that passed has gained a known-bug mark.

### Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| [The race stage](../decisions/test-tiers.md#what-runs-under-the-race-detector) | No race in about 40 of the engine's tests, about 65 of catching up's, and at least seven scenes with real nodes, which be37683 ran under the detector. | Less strict. All still run without it. **The short tests do not "reach the same code",** as `.ci/run` says: they cover 88.2% of `catchup`, and the package's own 95.4% or more (that run was cut off after 200 s). They never enter `takeOff`, `applyWrites`, `pauseImports`, `abandon` or `awaitsExecutor`. Real nodes under the detector may, which was not measured. |
| `TestABurstOfCostlyBundlesFromFreshKeysMakesNoOtherExpire` | That a newcomer's first bundle applies. It was marked, and now passes at the default prices. A newcomer signs anew without limit, where the Go client tries five times. | Nothing that held is lost, and 50 of 50 must apply, for 45. The case without prices was deleted, although stored chains keep that bug. ad22c444 restores it, marked. |
| `TestAStrangerStoresNothingForFreeOnceBytesHaveAPrice` | That `byte_price` suffices. It was marked, and now sets `node_price` too. | By design, since stored charters keep their meaning. It also demands the code. |
| `TestAReturningProposerPassesFirstRoundsWhileACopyReplays` | That a validator which replays proposes in round 1. It must in round 4, and not before. | As exact, but a later bound than be37683's, by design. If all replay at once, a height may pass four rounds for one. |
| `TestAVotersGroupsGrowWithTheRateAndAProposersStayPrompt` | That a voter checks a group at 210 transactions. It is 330, and only the first in line must be prompt. | It follows a longer gathering, by design, and is as exact. |
| `trial`'s checker, with prices, above 50,000 a second | That a stream's `with_transactions` gives each result's own bytes. It takes them from the cuts. | Lower rates and the black-box audit still check that. In exchange, all that ran must have been in a cut. |

### Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `TestReadingASmallMegablockTakesLittleMemory` | Snapshots are off for the replay. | That forces the replay which it measures. The bound is the same. A leap's memory is not measured there. |
| The fixture `startLeftBehind` | It pins its node to a replay. | No assertion changed. `TestANodeThatIsSlowerThanTheChainJumps` has the new rule from both sides. |
| `agree`, in the tests of signatures | It no longer empties the cache of keys before it spoils a hint. | A key that comes with a hint now bypasses the cache. |
| `TestFoundersAndWhomTheySponsorGoOnOnceAStrangerHasFilledAnApplication` | The charge and the debit lie in ranges, where both were 1,000. | Looser by itself, but the dry run, the sender and `receipt` must agree. `settle.test.ts` demands the exact debit of real nodes. |
| `TestOnlyTheByteShareCanBeSet` | `byte_share` is accepted, within bounds. | It is built. `time_share` is still refused. |
| `TestALateSaverStartsAfterAnUpgradeByHand` | It upgrades by `--rules`. | The same demand, and still marked. |
| Two tests of halting, and one of `conform` | Their marks are gone. | Stricter. |
| Four of the client's liars | A forged fate keeps its ID. | No assertion changed. The TypeScript client now has to weigh the lie. |
| The power losses of `e2e/disk` | They drop stray copies of the mount before they mount again. | The file system is still shut down without a flush first. No demand changed. |
| The bad day's clients | They pass the door. | It follows the product, and can only refuse more. |

### The deleted tests, one by one

Of be37683's tests, 64 names are gone. The tables above have 17. These are the other 47, each read in full. The lanes have no topic for a poll, a complaint or a prefetch any more.
[A later reading](#the-64-deleted-tests-read-again) found ten behaviours that had outlived their tests.

| Deleted | What holds its demand now |
|---|---|
| `TestAComplaintWeighsAsMuchAsItsPower` | **Nothing in `lane`.** Holdings are weighed by power too, but all their tests have equal powers. |
| `TestAPeerThatClaimsEveryHeightNeitherHidesAKeeperNorHoldsUpAnArchive` | `TestAPeerThatClaimsEveryHeightHidesNoKeeperAndIsNamed`, which is looser, as ruled. |
| `TestAFollowerThatRestartsKnowsWhatItHasPassedOn` (marked), `TestAFollowerRemembersABundleUntilItIsOrderedOrExpires` | `TestAFollowerNeverSaysBacklogButGivesItsDelay` |
| `TestAFollowerPassesOnEveryBundleThatItRemembers`, `TestAFollowersMemoryIsBoundedAndForgetsNothingThatWasAdmitted`, `TestAValidatorThatDropsWhatItAdmitsCannotShutAFollower` (marked) | None is needed: they bounded a follower's memory of bundles, which is gone. |
| `TestABatchIsClearedByAQuorumAndItsComplainersOrTheirDeadline`, `TestAPollDoesNotWaitForAComplainerThatIsNotNeeded`, `TestAPollDoesNotWaitForADeafComplainer`, `TestAProposerCountsItselfAmongTheVoters` | `TestABatchThatIsKeptFromAQuorumIsNotCut`: it is cut once three of four hold it, the proposer among them, even if the fourth is silent. |
| `TestALaneIsInDoubtOnlyIfTheOtherVotersAreNoQuorum` | That, and `TestASlowValidatorMakesNoLaneTardy`. |
| `TestLiarsDelayAnHonestLaneByTwoRoundTripsAtMost`, `TestProposerCannotPutMostLanesInDoubtAtOnce`, `TestAValidatorThatIsCaughtPutsNoLaneInDoubt`, `TestComplainersThatAnswerNoPollDoNotShrinkTheWindow` | `TestLiarsNeitherSlanderNorClear` |
| `TestAComplaintJustBeforeACutCannotKeepOutAnOldBatch` | `TestNoHoldingsKeepABatchOutForGood` |
| `TestComplainersTogetherFetchLessThanAWindowOfALane` | `TestOnlyAWindowOfALaneIsTakenOnTrust`. **Looser:** each voter may fetch a window, where all together did. The lane is then tardy for a term. |
| `TestOnlyPrefetchesYieldToAnotherSourcesOverdueRequest` | `TestNoFetchYieldsToAnotherSourcesOverdueRequest`, which is its one case without a prefetch. |
| `TestPeersThatComplainOfALaneAreAskedForItLater` | `TestANeighbourThatHasHelpedSparesTheProposer`, for the rule that replaced it. |
| `TestNothingIsPolledUnlessItIsDoubtedOrOverdue` | `TestHoldingsGoOnlyToComingProposersAndShareTheBatchesPackets` bounds the cost in a calm. |
| `TestABurstOfPollsHoldsUpNeitherAVoteNorTheLanes` | `TestHoldingsOfFullLanesCostACutLittle` |
| `TestALargeSurprisePutsEveryLaneInDoubt`, `TestAValidatorThatTrailsTheChainComplainsOfNobody`, `TestComplainersHaveTheirRoundTripOnceAQuorumHoldsTheBatch`, `TestAnOutageIsNotTakenForAPollsRoundTrip`, `TestExpiredBatchesAtTheFrontOfALaneAreNotPolled` | None is needed: they were rules of when to doubt, poll and wait. |
| `TestPollsCannotKeepAVoterFromFetching`, `TestARoundsFetchDoesNotWaitForWhatPollsHaveCost`, `TestPrefetchesLeaveARoundsFetchItsPlaceOnALink`, `TestPollsCannotTurnHandOffsAwayFromHonestValidators`, `TestAPeerThatIsLateWithAPrefetchIsAskedLastAndNoMore`, `TestANodeThatIsFarBehindPrefetchesNothing`, `TestPollsCannotFillTheDiskWhileTheChainStandsStill`, `TestPollsOfOldBatchesCannotFillTheDiskWhileTheChainStandsStill`, `TestPollsOfBatchesInTheLogArePaidFor`, `TestPollsTakeAThirdOfTheCapacityToVerifyAtMost`, `TestOnlyAComingProposersPollIsFetched` | None is needed: they bounded what a poll could make a node fetch, verify, store or blame. Holdings make it do none of that. |
| `TestAPrefetchThatAsksNoHelpfulPeerPutsOffNoOther`, `TestAFullLaneDoesNotKeepAPolledBatchFromBeingVerified`, `TestOnePollerCannotKeepAnothersBatchFromBeingPrefetched`, `TestPrefetchesOfTwoPollersDoNotAskOnePeerForTheSameBatch`, `TestPrefetchesButNotRoundsRestFromAPeerWhoseReplyWasSlow`, `TestAPollHasABatchVerifiedThatIsOnlyInTheCache`, `TestAWaveThatAsksNobodyKeepsNoOtherPrefetchFromAsking`, `TestPrefetchesKeepToAPeerThatHasHelped`, `TestBatchesThatNobodyServesKeepNoOtherFromBeingPrefetched` | None: they demanded that prefetching works, which was given up. |

The race stage now runs each test of `internal/execute` in a process of its own on one thread, as it does the engine's. The race detector had crashed there in a timer of a fake clock. No test is left out. The next section has its second reading.

## After 0bbd1965

A model that wrote none of them read the difference of the tests, `spec/`, the workloads, `.ci` and `trial`'s checks of reads, up to 5ac1cce5. No existing workload has changed, and no test that passed has gained a known-bug mark.

### Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| `TestLanesThatFloodCannotMakeACutLarge` | Its text is the same, but its bound of half the speed now holds only while one application has most of the traffic. A mix, which the flooders can choose, gets three quarters. | Less strict, for a gain under honest load. At first a mix got all, and in a model each cut lengthened the next, from 125 to 675 ms. `TestLanesThatFloodSeveralApplicationsCannotSlowEveryHeight` now demands 250 at most. Real nodes were not measured. |
| `TestABatchThatWasWithheldIsAwaitedOnlyForAWhile` | A wait of at most 10 s, as at be37683. Its limit was the product's constant, which is now 16 s. | Less strict, by design: two marked tests pass with that change. The limit is now a number. |
| `greeting -DFRESH`, for `-DBUILDERS` | Two lost records. It has one, and 7 heights for 5. | Less strict in CI, where the plain search keeps two. Run once with two and 6 heights, it holds and reaches all six situations: 54.6 million states, in more memory than `spec/check` allows. |
| `TestAVotersGroupsGrowWithTheRateAndAProposersStayPrompt`, now `TestGroupsGrowWithTheRate` | That a proposer checks small groups, and a voter at 330 transactions. All do at 410. | By design, since a cut no longer waits for the check. As exact. |
| `TestAQuorumTakesWorkWhileAnApplicationIsAdded`, `TestAValidatorThatIsToGetPowerHasTheFirstTurn` (gone) | The turns in which nodes reopened. | None reopens, which `wantOneRun` demands of real nodes. |
| `TestASweepErasesOnlyTheNotesAboutWhatIsGone` (gone) | That every orphaned memo is erased. | That was the bug. Its successors keep a neighbour's, and bound the rest. |
| `trial`'s reads at a height | Heights from before the run's start. | Slightly less strict, in a run's first moments only. |

### Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `race_executor`, in `.ci/run` | Each test of `internal/execute` has a process and one thread. | It lists every test, without `-short`, and the packages below stay in `race_packages`. The detector needs no second thread to see a race, though one thread tries fewer orders. |
| `TestHoldingsAreWeighedByPower` | It replaces `TestAComplaintWeighsAsMuchAsItsPower`. | It failed for each of three planted counts of heads: in who must tell, in clearing, and in tardiness. |
| `TestARebootedValidatorComesBackBesideOneThatChoosesTheBuilders`, `TestALiarCannotFillTypeScriptsMemory`, `TestForgeriesUseUpNoApplicationsShare`, and two tests of a late lane or a full link | Their marks are gone. | The limits are the same. The forger now has a host of its own, so one behind the payers' own gateway must only spare the other applications. |
| `TestFewLargeCutsAreFetchedAtOnce` | A request counts toward its cut until its first reply. | The limit is the same, and a lingering second call still counts among the open ones. |
| `TestAValidatorReplacesItsKeysWhileAnotherIsDown` | Two changes in place come first. | It then forces the reopening, with the old demand. |
| `TestALostCertificateIsDecidedAgain` | Its validators are kept from the second height from the start, and not only once the first is decided. | That is only its set-up. It still demands one root. |
| `TestEarlyBuildEndsAtTheDecision` | Its builds are a fifth shorter. | The product allows a quarter more. The expected times are the same. |
| `TestRestrictedLanesNeitherShrinkTheOthersGroupsNorMakeANodeSeemStarved` | It runs to the end of a group. | It allows fewer groups, since the gathering is longer. |
| `TestEveryWayToAStateGivesTheSameAffairs` | It restores from a drawn earlier state. | The genesis is among the draws, and older records are unreadable. |
| The simulation | It counts by each height's roster, and `hasWayBack` gives the serial run's root. | Only the new seeds have members without power, or lack three of the adversaries' vices. |

### A lane that forges now and then

A proposer now cuts batches before it has checked them. A changed copy of `trial` had one of four validators forge a batch every 5.3 s, just after its last term of distrust, at 3,000 requests a second and 60 ms between regions, on a shared machine.
None of 12 forgeries met a cut. With the node changed to leave them unchecked until they were cut, 11 of 12 did. Each cost a first build of 2 to 17 ms, and every second build succeeded. The p99 was 370 ms, against 428 in the calm before, and the checker passed. Neither capacity nor 100 validators were tried.
In fake time, a forged batch with 5 s of work in it delayed a height only by its check.

## After 5ac1cce5

A model that wrote none of them read every changed test and `.ci/run`, up to 7f7d1478. No test is deleted, no existing workload has changed, and no test that passed has gained a mark.
It also read the product's changes, and found no way to lose data or give a wrong answer.

### Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| The simulation's `checkRecovery` | That history has the results of an application's durable height, if it leapt there from below what it could replay. | The old demand was wrong: that node never made those results, as after an import. The exception ends with the next durable commit, and other leaps are still checked. |
| `TestOnlyTheFirstRoundGivesUpEarlyAndOnlyWithoutAQuorum` | The whole wait in round 1 after a passed turn. | Inverted, by design. The whole wait is still demanded after a failed round, and now in a late one. |

### Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `TestReplayUsesEveryPeer` | It runs in fake time, without the real mesh. | Each peer must be asked for ten heights, where it was one. `TestAShortGapIsReplayed` has its other checks, on the real mesh. |
| `TestAStallBehindTheProposalCostsOnePatience` | Its second round counts the first as failed. | So does the engine. The limits are the same. |
| `TestAPowerLossWhileNoApplicationCommitsTakesNoHeight` | Its feed has a catch-up, where it had nil. | That never answers, so it supplies no lost height. |
| `TestAnABCIApplicationIsMendedAndUpgradedWithoutAHalt` | One more check. | Stricter. |
| `TestFetchedKeysAreReadWithoutTheDisk`, `FuzzReplies`, the simulation's `shadow` | A file that counts, a cursor in one seed, and a lock. | No assertion changed. |
| `BenchmarkCatchUp` | It has no deadline of its own. | That spanned however many rounds were asked for. The stage's timeout bounds it. |
| The engine's arena | Tests set its listener under its lock. | The listeners, and when they are set, are the same. |
| [Five mends of the audit](audits-after-be37683.md#two-whole-runs-on-an-overloaded-machine) | The reader made these. | Another model read them, and found no rule laxer and each lie the same or smaller. |

## After 660c6f22

A model that wrote none of them read every changed test up to 816de62f, and planted the bugs below. No test is deleted, no limit is raised, and no test that passed has gained a mark.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestReadingASmallMegablockTakesLittleMemory` | One validator is away, and the traitor stages the megablock by its veto. | The cuts and both bounds are the same, and an earlier peak hides no growth. A node that keeps each leftover's whole cut failed both: 523 to 1,663 MB, and 1,631 against 589. **It no longer shows that a traitor without a veto can stage this,** and the replay has no live peer. |
| `TestAFloodOfVotesIsCheckedAndKeptOnlyInPart` | Seven validators for four, and it looks once the engine rests. | The flood and the limits are the same. It fails if seven votes are kept, and if the flooder can fill the others' room. |
| `TestReadsGoToANodeThatCanAnswer` | The first second's p99 is of three clients together. | The limit is the same, and each client must pass every other check. With twice the patience, the old and the new test each failed 12 runs of 12. With one and a half times, they failed 5 and 4. |
| `TestThePageTellsTheTruthAboutAnABCIApplication` | It awaits the receipt's height, and its mock goes by the request, not by a count. | A page that takes a failed query for "no such key" still fails it. |
| The other tests in a browser | Proxies read a request first, scripts have a deadline, and one test awaits the schemas. | No expected text has changed. No bug was planted. |
| The harness, and the scenes of a relapse | A prefix in logs, and a counter that can be told a flaw. | No assertion has changed. |

## The audit's lie about a pruned height

It is now planted only in a read of the last 60 heights, since [an older one may be pruned](audits-after-be37683.md#526a1064-which-has-the-product-of-b70e1037). The rule that must catch it is the same.

## Three tests that depended on the machine

[The causes](../decisions/flaky-tests.md#a-dropped-connection-one-sample-and-a-slow-signer) were the tests' own.

| Test | Change | Why it is as strict |
|---|---|---|
| `TestRepliesCountWhileTheyGrow`, `TestMegablocksAreEncodedInTurn` | Calls that are lost with a dropped connection are sent again. | The floods and the limits are the same, and as many answers are demanded. A minute without an answer still fails them, across connections. |
| `TestHoldingsOfFullLanesCostACutLittle` | The median of five first cuts, each after a collection. | The pool and the limit are the same. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | The signer's record is in memory. | It was never on the disk that fills. No assertion has changed. |

## The lemma on wants

The simulation's `checkWants` raised [a false alarm in seed 21019048](seeds-after-be37683.md#every-failure). If it would complain, and the layout has changed while it looked, it now looks again at once. It skips no look, and both conditions are the same.

Its author ran the old and the new rule on the whole seeds from 21018001 to 21019600. All but that one of the 400 have the same history.
With a store that wants no results, both fail the same 16 at the same instants. With one that wants no blocks, both fail the same 10 of 100.

## Answers that name no keys

`TestAnAbstentionKeepsTheCertificateThatItRestsOn` puts three answers into the greeting by hand. Since c0da1efb an answer counts only with its keys, so the script failed in 200 runs of 200.
It now calls `identify` first, as the engine does. Its limit and its assertion are the same.

## The 64 deleted tests, read again

We listed the tests, fuzzers, benchmarks and examples of be37683 (1,858) and of 526a1064 (2,359). The same 64 names are gone. A model that deleted none of them read each, its successor, and today's code.

### Restored

The earlier readings went by the mechanism in a test's name. But these behaviours outlived theirs. We planted one bug for each row, and the restored test catches it.
**The older tests of the same package passed with nine of the ten.** Other packages and the simulation were not tried. The product passes all ten.

| Deleted | Restored as | The planted bug |
|---|---|---|
| `TestOnePollerCannotKeepAnothersBatchFromBeingPrefetched`, `TestPollsCannotKeepAVoterFromFetching`, `TestAPrefetchThatAsksNoHelpfulPeerPutsOffNoOther` | `TestOneProposerCannotKeepAnothersBatchFromBeingFetched`, without whole nodes | A fetch yields to another proposer's claim. |
| `TestAWaveThatAsksNobodyKeepsNoOtherPrefetchFromAsking` | `TestAWaveThatAsksNobodyKeepsNoOtherFetchFromAsking` | The wave keeps its claim. |
| `TestPollsCannotTurnHandOffsAwayFromHonestValidators` | `TestInventedBatchesCannotTurnHandOffsAwayFromHonestValidators` | A peer that has nothing is blamed. |
| `TestAPollHasABatchVerifiedThatIsOnlyInTheCache` | `TestABatchThatIsOnlyInTheCacheIsLoggedBeforeAVote` | Its proposer is not charged. |
| `TestPollsOfOldBatchesCannotFillTheDiskWhileTheChainStandsStill` | `TestAnOldBatchThatIsWrittenAgainCountsAgainstItsProposer` | Only a first write is counted. |
| `TestExpiredBatchesAtTheFrontOfALaneAreNotPolled` | `TestExpiredBatchesAtTheFrontOfALaneAreNotCleared` | They are cleared. |
| `TestAProposerCountsItselfAmongTheVoters` | `TestAProposerCountsItselfAmongTheHolders` | It drops its own holdings. Older tests caught this one. |
| `TestAFollowerRemembersABundleUntilItIsOrderedOrExpires` | `TestAFollowerAdmitsNothingWithoutAValidator`, which is the part that needs no memory | A failed call counts as admission. |
| `TestARequestThatHasFailedGoesToAPeerThatIsKnownToAnswer` | `TestAPieceThatHasFailedGoesToAPeerThatIsKnownToAnswer`. The supposed successor has a copy, and no failure. | After a failure any peer will do. |
| `TestAPeerThatWasOverdueIsNotAskedBeforeThoseThatWereOnlyTardy` | `TestAPeerThatHasStalledIsNotAskedBeforeThoseThatWereOnlyLate` | The scheduler ignores blame. |

### With a successor

| Deleted | Successor | Verdict |
|---|---|---|
| `TestTheDocumentsLinkOnlyToFilesThatExist` | `TestTheDocumentsLinkOnlyToFilesAndHeadingsThatExist` | Stricter. |
| `TestDependOnTheSources` | The harness's `dependOnSources` | It asserted nothing, and only served Go's cache of results. |
| `TestAttackOnPatience` | `TestManyDraggersCannotKeepANodeBehind`, `TestHeightsOfMixedSizesAreNotFetchedTwiceOverAThinLink` | All ten scenes. The draggers know less. |
| `TestAStripeDoesNotQueueBehindAFirstPage` | `TestAStripeDoesNotQueueBehindAPage` | As strict. |
| `TestAnIdlePeerIsAskedForANewHeightBeforeACopy` | `TestAPeerIsAskedForANewPieceBeforeACopyUntilItHasOvertakenTheHolder` | The new rule, from both sides. |
| `TestAMendAwaitsAKeeperThatFailsForLong` | `TestADamagedHeightReadsAgainSoonAfterItsKeeperHeals` | It was marked. History now heals, but applications do not wait. |
| `TestAnArchiveAwaitsAKeeperThatFailsForLong` | `TestNoValidatorPrunesWhatAListedArchiveLacks`, `TestANewArchiveGetsEveryReceiptFromAKeeperThatReturnsAfterHours` | It was marked. A new archive gets the receipts, and not the states. |
| `TestNoLiarHoldsAnArchiveForGood` | `TestLiarsThatTakeTurnsHoldAnArchiveNoLongerThanOne`, `TestALiarThatDeclinesWhatItListsHoldsNoArchiveForGood` | All three liars, with one hour for two. |
| `TestAPeerThatClaimsEveryHeightNeitherHidesAKeeperNorHoldsUpAnArchive`, `TestAPeerThatNeverEndsItsReplyHoldsABackfillOnlyForAWhile` | `TestAPeerThatClaimsEveryHeightHidesNoKeeperAndIsNamed`, `TestABackfillNamesAPeerThatNeverEndsItsReply` | **Looser by design:** the backfill names the liar, and does not end. |
| `TestWithheldBatchesAreFetchedBetweenRounds`, `TestWithheldLaneIsFetchedInOneRoundAndThenBetweenRounds` | `TestWithheldBatchesCostNoRoundAndAHeightOneRoundTripAtMost`, `TestWithheldLaneIsFetchedInOneRoundAndThenLeftOut` | **Looser by design:** every height may wait for a fetch. |
| `TestComplainersTogetherFetchLessThanAWindowOfALane` | `TestOnlyAWindowOfALaneIsTakenOnTrust` | **Looser by design:** each voter may fetch a window. |
| `TestReportsOnFullLanesCostACutLittle` | `TestHoldingsOfFullLanesCostACutLittle` | The same limit. |
| `TestAComplaintWeighsAsMuchAsItsPower` | `TestHoldingsAreWeighedByPower` | As strict. |
| `TestABatchIsClearedByAQuorumAndItsComplainersOrTheirDeadline`, `TestAPollDoesNotWaitForAComplainerThatIsNotNeeded`, `TestAPollDoesNotWaitForADeafComplainer`, `TestALaneIsInDoubtOnlyIfTheOtherVotersAreNoQuorum` | `TestABatchThatIsKeptFromAQuorumIsNotCut`, `TestASlowValidatorMakesNoLaneTardy` | A quorum clears a batch, and nobody else is awaited. |
| `TestLiarsDelayAnHonestLaneByTwoRoundTripsAtMost`, `TestProposerCannotPutMostLanesInDoubtAtOnce`, `TestAValidatorThatIsCaughtPutsNoLaneInDoubt`, `TestComplainersThatAnswerNoPollDoNotShrinkTheWindow` | `TestLiarsNeitherSlanderNorClear` | Stricter: it allows no delay. |
| `TestAComplaintJustBeforeACutCannotKeepOutAnOldBatch` | `TestNoHoldingsKeepABatchOutForGood` | The same demand of the new rule. |
| `TestNothingIsPolledUnlessItIsDoubtedOrOverdue` | `TestHoldingsGoOnlyToComingProposersAndShareTheBatchesPackets` | A calm now costs bytes, but no packet. |
| `TestABurstOfPollsHoldsUpNeitherAVoteNorTheLanes` | `TestAnotherProposersNoticeDoesNotHoldUpAVote` | For the vote. The earlier table named an unrelated test. |
| `TestARoundsFetchDoesNotWaitForWhatPollsHaveCost` | `TestNoPeerWaitsForWhatOthersHaveCostTheServer` | For the one server that is left. |
| `TestPollsCannotFillTheDiskWhileTheChainStandsStill` | `TestALongSplitStoresNoCutOfItsLaterRounds`, `TestWhatIsWrittenForAProposerIsCountedOnceEvenIfItsCutFails` | For proposals and notices, which are the ways that are left. |
| `TestOnlyPrefetchesYieldToAnotherSourcesOverdueRequest` | `TestNoFetchYieldsToAnotherSourcesOverdueRequest` | Its one case without a prefetch. |
| `TestAFollowerThatRestartsKnowsWhatItHasPassedOn` | `TestAFollowerNeverSaysBacklogButGivesItsDelay`, `TestABundleThatAnEarlierRunMayHaveAdmittedIsNotRefusedAsBacklog` | It was marked. They forbid its false refusal. |

### With their mechanism

| Deleted | What went with it |
|---|---|
| `TestNothingIsRehearsedUnderADeepBacklog` | The backlog's say in rehearsing. `TestABundleThatWaitsIsScoutedOnce` bounds the same waste. |
| `TestARequestFromBeforeTheSpreadGoesOnceToAnyIdlePeer`, `TestOnlyAPeerThatIsOvertakenWithoutCauseIsPassedOver` | Catching up's spread, and its expected delay for each peer. |
| `TestAFollowerPassesOnEveryBundleThatItRemembers`, `TestAFollowersMemoryIsBoundedAndForgetsNothingThatWasAdmitted`, `TestAValidatorThatDropsWhatItAdmitsCannotShutAFollower` | A follower's memory of bundles. |
| `TestALargeSurprisePutsEveryLaneInDoubt`, `TestAValidatorThatTrailsTheChainComplainsOfNobody`, `TestPeersThatComplainOfALaneAreAskedForItLater` | Complaints. |
| `TestComplainersHaveTheirRoundTripOnceAQuorumHoldsTheBatch`, `TestAnOutageIsNotTakenForAPollsRoundTrip` | A poll's wait for complainers. |
| `TestOnlyAComingProposersPollIsFetched`, `TestPollsOfBatchesInTheLogArePaidFor`, `TestPollsTakeAThirdOfTheCapacityToVerifyAtMost`, `TestAFullLaneDoesNotKeepAPolledBatchFromBeingVerified`, `TestANodeThatIsFarBehindPrefetchesNothing` | The work that a poll caused. `receiveHoldings` only stores the message. |
| `TestAPeerThatIsLateWithAPrefetchIsAskedLastAndNoMore`, `TestPrefetchesLeaveARoundsFetchItsPlaceOnALink`, `TestPrefetchesButNotRoundsRestFromAPeerWhoseReplyWasSlow`, `TestPrefetchesOfTwoPollersDoNotAskOnePeerForTheSameBatch`, `TestPrefetchesKeepToAPeerThatHasHelped`, `TestBatchesThatNobodyServesKeepNoOtherFromBeingPrefetched` | Prefetching's own topic, queue, blame and choice of peers. |

## After 816de62f

A model that wrote none of them read every change to an existing test, the audit, the simulation, `spec/` and `.ci/run`, up to cd9311bc. No test is deleted, no limit on memory or cost is raised, and no test that passed has gained a mark.

### Looser than before

| Test | What it no longer demands | Verdict |
|---|---|---|
| `TestRepliesCountWhileTheyGrow`, `TestMegablocksAreEncodedInTurn` | That the node keeps a flooder's connection until it has answered all. Calls that are sent again also come by fewer connections at once. Since ee19f1dc it may drop them unanswered for a minute. That is checked only at a drop, so up to three minutes may part two answers, for one. | Slightly less strict, and only after a drop, which is the product's rule. `TestAReplyCountsEvenIfItIsNeverWritten` adds more than is lost. |
| `TestHoldingsOfFullLanesCostACutLittle` | That every cut keeps the limit. Two of five may miss it. | Slightly less strict. All five do the same work, so a slower cut still fails. Its verdict still depends on the core's speed. |

### Changed, and as strict

| Test | Change | Why it is as strict |
|---|---|---|
| `TestAPoolOutlastsALateReportThatTheConnectionIsReady` | It also begins after a failed dial. | Stricter. That case fails without its mend. |
| `enginetest.Author` | It reads from its own node the batches that it has not overheard, where it panicked. | It asserts nothing. It reads only a height's first page, and would spin on a batch beyond that, so that its attack never comes. |
| The TypeScript witness, the tests of handovers, and `TestPlantedBugsAreCaught` | Additions only. | Each new plant must fail its scene with given words, and the scene must pass without it. |
| The audit's lie about a pruned height | It is planted within 60 heights. | That is the bound of the rule, which is unchanged. An older one was no lie. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | The signer has a disk of its own in memory. | The disk that fills, and all assertions, are the same. |
| `.ci/run` | Stages overlap, and history's tests have a process each under the race detector. | No test is left out. With stubs for the race stage's eight parts, each one's failure failed the stage, and the other seven still ran. |
| The simulation's `checkWants` | It looks again if the layout changed while it looked. | A want that has ended stays so, and the second look finds it. |
| `TestAnAbstentionKeepsTheCertificateThatItRestsOn` | Its scripted answers name their keys. | So do the engine's. No assertion changed. |
| `TestAKeyThatIsYetToStartDoesNotVouchForTheOneInForce` | Its mark is gone. | Stricter. |
| `spec/handover.pml` | It can change keys. | Without `NEW_KEYS` its macros give the old model. |

`TestAKeyThatIsAboutToRetireDoesNotVouchForItsSuccessor` fails with the greeting from before c0da1efb. That commit only narrows which answers count.

## Three looser tests were put back

The second reader found the new forms of `TestRepliesCountWhileTheyGrow`, `TestMegablocksAreEncodedInTurn` and `TestHoldingsOfFullLanesCostACutLittle` slightly looser.
So they are again as before 6670d54b, and the floods again have the machine to themselves under the race detector. They can still fail on a starved core.
