# The tests that changed after ee4f8228

A fault test may not be changed to make it pass, and a wrong test may be replaced only by one as strict. So a reader who wrote none of the changes compared the tests at `ee4f8228` with those at `80b60f4b`. That reader is a model.

It read the differences of the existing tests, the models' expectations and the promises, and listed the gate's jobs. It ran no test and no model, and did not review the product's code. It did not read two rewritten benchmarks, `BenchmarkPages` and `BenchmarkBuild`, to their ends. Nor did it check the rewritten `stints.pml` or the additions to the trial's model rule by rule.

## What is weaker

| Test or promise | What has changed | The smallest mend |
|---|---|---|
| Fail-backs under format 3, in the engine's `fence_test.go`, `failback_test.go` and `wiped_test.go` | These ran under format 3, and now run under format 4. A chain of format 3 has lost its fences, so a key can sign twice where `ee4f8228` noticed the spare. After this review it is listed as a regression, with `TestAFailBackBesideALiarIsNoticedUnderFormat3` as its expected failure. The promise not to sign twice names it. | Restore the guard for format 3. To list it mends nothing. |
| The promise that a height commits, and `TestAKeyThatIsAQuorumByItselfAsksItsPeersAfterAFailBack` | Any start of a validator with over two thirds may now need an operator. The test demanded that it goes on alone, and now demands that it does not. The simulation's operator steps in there. In return a timer no longer permits a double signature. | None keeps both. This one was chosen deliberately. |
| `TestAStarvedVoterThatIsNeededKeepsUp` | It passed with a p99 under 2 s, and is now an expected failure at about 7 s, since every voter checks every signature. At first its name had gone to a scene with signatures 4.4 times as cheap. After this review the unchanged scene has its name back, and is listed as a regression. | None keeps both that pace and the check of every signature. |
| `spec/check`, for `stints` | The model held with any clocks and four starts. It now has three starts, with wipes besides, and **no search shows that it holds with a slow clock**. `SLOW_CLOCK` is used only with `NO_GREETING_AGAIN`, which must fail, so that search might fail with the rule in place too. | That search has since been added, and holds in 151,438 states. `-DSTARTS=4` holds too, in 31.8 million states, which is too many for CI. |
| The simulation's rule for reboots, in `reboot_test.go` | A key that owes its fence may recover unattended, or get an operator's help, although it has not rebooted. The known issues have that limit. | None, while a recovered key signs before its fence. |
| The planted bug "a lock that a restart forgets" | A scripted scene catches it, where drawn storms did. The scene is a sound test of the product, but nothing shows any more that the storms can find this fork. | Hunt it by seeds in `.ci/run full`. |
| `TestAnEquivocationOfAFarYearIsProven` | It has lost the half that demanded a valid proof, which went through CometBFT's evidence pool. `compareCommit` skips such a precommit, as it did before, so nothing reports one now. | The conflict is now reported with the commit's own signed bytes, and the test is whole again. |

The other changes to the promises add one, add a test to one, and raise the power that a forged transaction takes from over a third to a quorum.

## The other changed and deleted tests

"Follows" means that the test follows a deliberate and documented change of the product.

| Tests | Verdict | Reason |
|---|---|---|
| Five `TestCometBFT...` tests of rounds, locks, second votes, keys and certificates | As strict | They have new names in `session_test.go`. The lock's test now releases by a polka for an unknown block, since the new core would lock on one that it holds. |
| `TestCometBFTTakesOurLogAndWritesEachInputToIt`, `TestCometBFTHasRoomForAllThatIsInFlight`, `TestTheListOfInternalsNamesRealTests` | Deleted; follows | That log, queue and list are gone. New tests compare votes and headers with CometBFT's. |
| `TestALiarCannotPassOnAStintThatItHasMadeUp`, `TestALiarThatChangesItsStintProlongsNoWait` | Deleted; follows | Peers pass on no stints of others any more. |
| `TestAnEarlierReleaseIsStillGreeted`, `TestAnEarlierReleaseSuppliesAWholeLink` | Deleted; follows | This upgrade takes a halt, so no peer runs an earlier release. |
| `TestStintsInTheEnginesDirectoryAreTakenOver` | Deleted; follows | A validator that lacks its peers' stints starts as after a reboot, which a new test shows. |
| `TestALiarCannotVoidAMemoWithAFence` | Follows | Answers carry no fence, so the liar carries a request. |
| `TestAFailBackIsNoticedByAValidatorThatWasNamedAsGone` | Follows | The expected failure has a narrower case, and the old case must pass under format 4. |
| `TestAContainersRestartBesideAnAbsentQuarterIsNoHalt` | As strict | It was deleted and then rewritten with the real memo and a control. It is still an expected failure. |
| `TestWhatAKeySignsUnaidedLiesWithinTheLeastBar` | As strict | It stages the same state without a timeout of CometBFT's. |
| `TestAThirdCannotForgeThroughVouching` | Stricter | It has a new name, and every cut of an attacker now holds a forgery. |
| The engine's other tests | As strict | Only names and packages have changed. Their limits, seeds and times have not. |
| `TestAVoterChecksForItself` | Stricter | It is now `TestEveryVoterChecksEverySignature`. |
| `TestANodeThatOthersRelyOnGoesOnChecking`, `TestAStarvedVoterChecksNothingForAsLongAsItIsOutrun` | Follows | Under new names they keep the part about sensing starvation. |
| `TestAStarvedVoterTakesSignaturesOnOthersWordAndChecksThemLater`, `TestANodeThatStaysStarvedStillFindsAForgery`, `TestAVouchedForgeryStopsEveryLaterRun` | Deleted; follows | No voter owes a check any more. |
| The tests of signatures and claims | Stricter | They run for each variant, and panic where the library would overrule one. |
| The planted bug "votes that are counted before their round", and the models' `NO_HOLD_BACK` and `NO_EARLY_BLOCK` | Follows | Those rules are gone. Two planted bugs and `NO_EARLIER_POLKA` cover the new rule for locks. |
| The planted bug "a nil vote that has the time of a refused block" | As strict | It takes one more edit in the new code, and must be caught as before. |
| `hearsay.pml`, and `stints` with `WIPED` | Deleted; follows | `stints` with wipes and with `SEVEN` must hold, where `WIPED` had to fail. |
| The simulation's worlds | Follows | Three quarters of those that had format 3 now have format 4. The seeds and the bounds on progress are the same. |
| The three tests of faults during an upgrade, in `e2e/disk` | As strict | The newest of them had failed, so the earlier release now runs for 50 more heights first. The faults and the 50 heights that are read are the same. The cause given is that heights before an application's first answer have no root of it. **The archive's test still reads every height, so a late first start can fail it in the same way.** |
| Two tests of crashes at a halt, in `e2e/abci` | Stricter | They no longer skip on a slow machine. |
| `TestTheMotionThatTheStatusGivesMendsAnOldChainsApplications`, and the tests and scripts of escrow, auction, invoices and bonds | Follows | Calls end in serial numbers. The old scripts are kept unchanged, and run under the old rules. |
| The other tests of upgrades, and `TestAnEarlyVoteForFormat3KeepsItsRejection` | Stricter | They cover `ee4f8228` and format 4 too. The last has a new name. |
| `TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime`, `TestAPastQuorumThatShowsItsCertificateLeavesNoReferenceUndecided`, `TestOneValidatorCannotForgeAHeightThatTheOthersHavePruned` | Follows | They must pass under format 4. Two further tests keep the earlier formats, where the known issues say that the forgery remains. |
| `TestASingleThatHasWaitedPastItsEndDoesNotApply`, and the tests of prepared files in `internal/execute` and `cmd/megablock` | Follows | Format 2 now refuses one leg with times, so they run under a later format. A new test shows the refusal. |
| `TestAnIndexThatHasLostAllOfAnAssetsMovementsIsNotReconciled`, and the statements' other tests | Follows | Their mock chain now proves the ledger's count of postings. |
| `TestAPrunedQueryNamesTheFirstHeightThatAnswersAfterALongGap` | Follows | It passes for an application that names its next height. For any other, a new test demands that the message admits the doubt. |
| `TestAFailBackIsNoticedAfterItsWitnessHasComeBackByAFreshBlock`, `TestAValidatorThatFloodsItsLaneDelaysNoOtherApplication`, `TestABacklogTakesOneReadForEachColdKey`, `TestTypeScriptKeepsTheTurnOfAReferenceThatMayStillSettle` | Stricter | They were expected failures, and must now pass within the same limits. The first does so under format 4. |
| `TestDamagedStateIsRefused` | Follows | It damages the redo log, which now holds the state. |
| The trial's checker, and the audit | Stricter | They check deadlines, keys and tallies. A full table of rows is now judged by the model of credit. After a false violation the model rejects over 16 MiB of growth first, as the reference and `ee4f8228` do. |
| All other changed tests | As strict | They gained cases or directives for the gate, or follow new signatures. |

No existing workload file has changed. A search of the new tests for bodies without an assertion found only ones that call a function that asserts. One old test had proved little: the hoarder among real nodes proposed an invalid block. `fd8bb15e` mends that.

## The old script and the new gate

Of the 2,857 tests and fuzz tests at `ee4f8228`, each that still exists has a job. The rest are in the tables above, or have moved to another package. Every test that itself asks for `-short` has a run of its own without it.

| What | The script at `ee4f8228` | The gate | `.ci/run full` |
|---|---|---|---|
| The main module's tests, fault tests included | always | always | always |
| The simulation's seeds | six ranges | the same six | the same six |
| The five `-long` tests, `-amended`, and three trials | always | always | always |
| Planted bugs | always | if `internal/simulation` has changed | always |
| Models | always | if `spec` has changed | always |
| The Debian package | always | if its files have changed | always |
| Benchmarks, once each | always | those in changed files | always |
| `examples/cosmos` | always | **only if that directory has changed** | always |
| The race detector | nearly all tests | **only quick tests in fake time** | as before, and six more scenes |

A path has changed if it differs from the commit in `.ci/last-full`. So today the gate runs the planted bugs, the models and the package. It does not run `examples/cosmos`, although the ABCI adapter and the gateway that it tests have changed. Likewise a later change to the engine alone will not run the planted bugs.

No test with real processes or a real clock runs under the race detector in the gate, and `full` had never been run when this was written. Quick tests run only within `go test -short`, which is sound as long as the gate's scanner sees every use of `testing.Short`.

## The words

A search of the added lines and of the commit messages found no path of a machine and no reference to anything outside the project. It did find one outside label in the journal, and one sentence of a diary in the documents. Both have been removed.

## After the first whole run of the gate

Two more tests failed there and were restaged. Another model, which had written neither change, read both and found them as strict.

| Test | What was wrong with it | Change |
|---|---|---|
| `TestRestorePastABadPeer` | Its stand-in for the executor did not tell the lanes the height of a snapshot. That first mattered when the lanes began to serve decided cuts unchecked. | It tells them, as the executor does. |
| `TestNobodyIsAbsentIfEveryDiskStutters` | It means disks that stall together. In 4 of 160 runs it failed, and in both that we traced, two validators were still saving a height when the fault began, and so stalled one sync out of step. The rig had that race at ee4f8228 too. | It lets all finish first, and then passed 320 of 320. |

The second shows something about the product that no test bounds: disks that stall for 300 ms out of step with each other can cost a round.

That reader also went through `engine/twin.go`, and saw no new way to sign twice. Two live machines with one key can still count each other's start as a reboot: when one owes or has asked for its fence, and when a greeting shows the other's start before the chain does.
Each then notices the other only by its votes. Neither case has been staged.
