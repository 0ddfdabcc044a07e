# A second reading of every test that changed after be37683

The reader was a model that wrote none of these changes. It compared each function, constant and variable of the tests, the harness and the simulation at be37683 and at 36d1c356,
apart from moves, renamed helpers and `SkipIfShort`. About 360 differ. Most only follow a new signature or path, or add a check, and are not listed. Later commits have not been read.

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
| `TestPeersThatComplainOfALaneAreAskedForItLater`, `TestOnlyPrefetchesYieldToAnotherSourcesOverdueRequest` | `TestANeighbourThatHasHelpedSparesTheProposer`, `TestNoFetchYieldsToAnotherSourcesOverdueRequest` | Read by name only. |
| About forty tests of polls, complaints, doubt and prefetching, in `lane` and `engine/jam_test.go` | `lane/holdings_test.go`, which has eleven | The messages that they attacked no longer exist. Slander, forks, the window and slow validators each have a successor. These too were matched by name only. |

Two marked tests of the first release's wrong results are still marked, and have no successor: `TestAnArchiveGetsAPageThatTakesOverEightMinutes` and `TestALiarLeavesABackfillAStretchForAnHonestKeeper`.
The backfill now says that it is unfinished in both cases, so they are listed among the nodes that stay behind.

## The audit's own rule for P11 was wrong

At be37683 one run found 32 transactions with "neither a receipt nor a lapse". The audit gave itself 15 s to settle what was open, but began to count before its last streams had ended.
A stream may wait 40 s for a lapse, so after a late stall no time was left, nothing was sent again, and the audit stopped before those transactions could expire.
To check that, the last job was made to take 16 s after the fault "kill half", with the program of be37683. The audit as it was then blamed 715 transactions. With the 15 s counted from the last job's end, it blamed none.
The rule and the 15 s are otherwise unchanged. The reader made this change, and another model that read it found the rule no laxer.
