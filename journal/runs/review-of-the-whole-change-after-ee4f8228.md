# A review of the whole change after ee4f8228

## The question

Has any test or promise of `ee4f8228` become weaker without saying so? Three readers had each covered a stretch: [to 80b60f4b](changed-tests-after-ee4f8228.md), [82fa9ec9 to 6899a4c78](review-of-tests-for-heights-in-flight.md), and [e79007be to 95a8702c0](review-of-tests-for-grants-and-short-heights.md).
This reader is a model that wrote none of the product. It read the changed tests of the stretches between and after those, and compared the two ends. It did not read their stretches again.

It ran only the client's two tests of queues, on both commits. Every other verdict comes from reading. It skimmed the audit's changes, and read neither the audit's two new files, the new tests of `internal/history`, nor `trial`'s model of the applications.
Over the whole change, a script listed the 67 lines of existing tests and checkers in which a number had changed, and the reader judged each. That finds no limit in a line that was rewritten altogether.

## The tests that are gone

44 names of tests and fuzz tests are gone, and no benchmark. Each has a successor, or its code is gone.

| Gone | In its place |
|---|---|
| `FuzzParseChunk` | `FuzzRange` |
| `TestChunksRebuildTheTree` | `TestRangesRebuildTheTree` |
| `TestForgedChunksAreRefused` | `TestForgedRangesAreRefused` |
| `TestMemoryStaysFlatUnderALease` | `TestMemoryStaysFlatUnderALongRead` |
| `TestLeasesAndSavesKeepTime` | `TestSavesKeepTime` |
| `TestAfterARestartOnlyRecentHeightsAreExported` | `TestAfterARestartEveryLoggedHeightIsExported` demands the opposite. The old rule bounded a peer's demands, as `TestALargeStateComesInRangesOfBoundedSize` and `TestServingWritesReadsABoundedPartOfTheLog` now do. |
| `TestACopyCanLeapFromASnapshotThatTookLongerThanTheLogReaches`, an expected failure | `TestAFetchOutlastsThePeersLog`, which must pass |
| `TestACopyWithAWrongStateBlamesNoPeerAndTakesASnapshot` | `TestACopyWithAWrongStateBlamesNoPeerAndTakesItsRangesWhole` |
| `TestALeapTakesNoSnapshotAndKeepsTheCopysPast` | `TestALeapTakesNoRangeWholeAndKeepsTheCopysPast` |
| `TestASnapshotFollowsALeapThatEveryPeerForges` | `TestARangeComesWholeIfEveryPeerForgesItsWrites` |
| `TestALeapThatIsTooLargeIsMadeInParts` | No leap is made in parts. `TestRangesComeWholeOnceThePeersLogsHavePassedTheCopy` is nearest. |
| `TestAnImporterGetsALeaseAfterHostileOnes`, `TestAnImporterCannotEndAnothersLease`, `TestTwoLandmarksAreKeptOnceALeaseHasBeenRefused` | The kit has no leases or landmarks. |
| `TestCometBFTAsksOurKeysAndRunsWithoutPeers` | `TestNoSignatureIsCheckedTwice` |
| `TestCometBFTCountsASecondVoteUnderAClaim` | `TestASecondVoteCountsInAPolka` |
| `TestCometBFTEndsAHeightWithACertificate` | `TestAPeersCertificateEndsAHeight` |
| `TestCometBFTHoldsALockUntilALaterPolkaIsCompleted` | `TestALockHoldsUntilALaterPolkaIsCompleted` |
| `TestCometBFTMovesToAnyRoundOnATimeoutAndTakesOurProposer` | `TestItMovesToAnyRoundAndHearsItsProposer` |
| `TestCometBFTHasRoomForAllThatIsInFlight`, `TestCometBFTTakesOurLogAndWritesEachInputToIt`, `TestTheListOfInternalsNamesRealTests` | CometBFT's queue, log and internals are no longer used. |
| `TestWhatAKeySignsUnaidedLiesWithinTheLeastBar`, `TestOpeningsDoNotMakeAKeyThatIsAheadPrecommit` | `TestAKeyEntersNoRoundUnaided`. The rounds that a key entered ahead are gone. |
| `TestNobodyProposesAheadSoonAfterASecondRoundHasFailed`, `TestEarlyBuildEndsAtTheDecision`, `TestSkippedTurnsDoNotAdvanceTheNextEarlyBuild`, `TestOneShortBuildDoesNotMakeTheNextBeginLate`, `TestAnOutageDoesNotPutOffTheNextBuilds`, `TestNextSlot` | Their code is gone, and `flight_test.go` tests what has replaced it. |
| `TestAVoterChecksForItself` | `TestEveryVoterChecksEverySignature` |
| `TestAThirdCannotForgeThroughVouching` | `TestAThirdCannotForgeBesideVotersThatAreBehind` |
| `TestANodeThatOthersRelyOnGoesOnChecking` | `TestANodeWhoseVotesArePromptIsNotStarvedByABurst` |
| `TestAStarvedVoterChecksNothingForAsLongAsItIsOutrun` | `TestAStarvedVoterStaysSoForAsLongAsItIsOutrun` |
| `TestAStarvedVoterTakesSignaturesOnOthersWordAndChecksThemLater`, `TestANodeThatStaysStarvedStillFindsAForgery`, `TestAVouchedForgeryStopsEveryLaterRun` | No voter owes a check. |
| `TestALiarCannotPassOnAStintThatItHasMadeUp`, `TestALiarThatChangesItsStintProlongsNoWait` | Peers pass on no stints. |
| `TestStintsInTheEnginesDirectoryAreTakenOver` | `TestAValidatorWithoutItsPeersStintsStartsAsAfterAReboot` |
| `TestAnEarlierReleaseIsStillGreeted`, `TestAnEarlierReleaseSuppliesAWholeLink` | No peer runs an earlier release, since the upgrade takes a halt. |
| `TestAnEarlyVoteForFormat3KeepsItsRejection` | `TestAnEarlyVoteForAFormatKeepsItsRejection` |
| `TestTheReadmeGivesEachOpenBugALine` | `TestTheReadmeListsExactlyTheIssuesOfMoneyOrSafety` and `TestTheReadmeCountsTheOpenBugsOfEachKind`. The README lists fewer issues on purpose. |

One planted bug is gone, with its rule: "votes that are counted before their round".
**Two that drawn storms found are now found only by a scene:** "a lock that a restart forgets", and "a validator that vouches while it abstains". Two more are hunted among other seeds, namely the early builds that forget a charter or are kept on another megablock.
`trial` and the audit have lost no planted bug. No workload of `ee4f8228` has changed, and all six of its ranges of seeds still run.

## Tests that are expected to fail

80 functions had such a mark, and 71 have. Three marks are new.

| Test | In ee4f8228 | Verdict |
|---|---|---|
| `TestAStarvedVoterThatIsNeededKeepsUp` | It passed. | **A regression,** as the known issues and the changelog say. |
| `TestAnApplicationWhoseCommitOutlastsAHeightStillTakesBundles`, with commits of 200 ms in heights of 50 | It had only the cases at 125 ms, which still must pass. | No case that passed is marked. But **the test passed at the default interval, and at today's default it does not.** The wait exists at 125 ms too, and this script misses it there. |
| `TestTheQueuesOfManyValidatorsAreSentNoCopies` | It did not exist. Ported there, it finds 1,802 and 1,808 copies beside 6,000 transactions. | No regression: today it finds 394 and 218. Among four validators it was 1,765 and 1,550, and is 44 and 0. |

## Weaker, and not noted before

| Test | What has changed | What would restore it |
|---|---|---|
| `TestAReturningNodeHashesOnlyTheHeightsThatArePromised` | Its limit is half of the heights that reads reach at the default interval. So it rose from 119 hashes to 299 with that default, while the promised heights stayed 64. It still catches a node that hashes every height. | A limit of twice the promised heights. |
| `BenchmarkPages` and `BenchmarkVerify` | The first keeps 64 heights and kept 120, and the second checks a quarter as many signatures. Neither has a limit, but their figures do not compare with the old ones. | Nothing. |

The workloads name no interval, so they now run at 50 ms, with the same rates and faults in seconds. Only the two changes of `trial`'s checks that [the third reader found](review-of-tests-for-grants-and-short-heights.md#weaker-and-left) loosen them.

## The promises

Every changed line of [the promises](../../docs/design/promises.md) was compared with the changelog's costs. So were the security page, the bounds, the API's limits and the known issues' limits. The reader also went through a list of 215 promises that had been drawn from the documents of 5083a1bd, but checked only those that these pages touch.
The changelog's costs had five of the seven weaker promises [that the third reader listed](review-of-tests-for-grants-and-short-heights.md#promises-that-read-weaker-than-in-ee4f8228). The newly listed forks need no line, since `ee4f8228` has no rule against them. The costs lacked these, and now have them:

1. **Promises that count heights are shorter in time,** though their words are unchanged. The 60 heights of proven reads after a crash are 3 s, and were 7.5. An amendment's notice is 3.2 s, and was 8.
2. **The exception for a leap covers more.** An application now also leaps on its pace alone, and its node then lacks reads that a replay would have brought back.
3. **More starts count as a reboot:** one without `signer/stints.*`, and some by a key that still owes its fence.
4. **A member with a scope** trusts a third's node keys. The upgrade steps said so, and the costs did not.
5. **Beside starved machines, a third that fails can cost more than it did.** The known issues have the figures.

## The last changes, from 83abbd26 to 7808813b

The reader went through every changed line of the node's code for a wrong answer or a loss, and found none. That covers the pruning of spent batches, the waits and reminders of a joint fail-back, the line of proposers, the quota of costly bundles, the founders' allowance, and what counts as a stall. It ran none of this, and only skimmed the changes to `trial`'s command line.
Reading is weak evidence here: while it read, other runs found seeds of the simulation that fail, which this entry does not judge.

| Changed test | Verdict | Reason |
|---|---|---|
| `TestEquivocatorIsCaught`, `TestASecondFirstProposalIsProvenByItsGrant` | As strict | The first failed by chance when the proof was of a first prevote. It now accepts a granted key, if the consensus key has signed a grant that names it. |
| `TestKeysThatOwnNothingCannotFillAValidatorsMemory` | As strict as in `ee4f8228` | Only under the race detector does it drop the kit's ballast. The plain run and the limit are unchanged. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | As strict | It fills the disk again, so that the fault lasts. |
| `TestTheStatusOfAValidatorWithRetiredKeysSaysSo` | As strict | It waits for the refusal of the node's own connection, and demands the same status. |
| `TestValidatorsThatFailBackTogetherWaitForTheRest` | Stricter | It has two more cases, and watches for votes half a second longer. |
| `TestAValidatorThatCannotBeGreetedStillStopsAJointFailBack`, `TestALiarsReminderTakesNoRecord` | As strict | Both are new in this stretch. The first now starts the machines 8 s late, which is the case that had forked on real processes, and no longer at once. The second follows the message to its new topic. |
| The two tests of a replay's pace | Follow | A leap needs 10 s of replay, and needed one. A new test demands that. |
| The audit's liar that says nothing commits | As strict | It has a new staging, with the same rule and the same 14 s. Its author reports that it still catches the old bug. |
| The audit's other checks | As strict | Their new exceptions apply only to transactions with times or keys and to proofs of heights, which it did not send before, and which have checks of their own. |
| The gate | As strict | It plans no runs under the race detector for the one file of tests that such builds leave out. |
| The arena, and all other changed tests | As strict | They take a lock, log more, or have further cases. |

Two mends followed, and the reader found no wrong answer or loss in either.
A recovery now waits 1 s, and no longer 15, for a validator that its operator has named as gone. The record drops those names when the recovery ends, so a later fail-back waits as before.
The founders' rows get their allowance only from the third round. **So `TestRoundsHaveTimeForTheFoundersRowsUntilTheyAreOpen` demands less than when it was written,** earlier in this stretch. `ee4f8228` had neither the allowance nor the test.
