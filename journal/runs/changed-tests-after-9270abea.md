# A second reading after 9270abea

A model that wrote none of the changes did this, in about twenty minutes.

## The guides of 5083a1bd, against the program of b9b8cf58

The shell blocks were cut out of that release's documents and run on new networks, with that release's examples and the newer program, Go module and TypeScript package.
No network of the old release was upgraded. The handbook's `systemctl` lines were replaced by `megablock start` and signals.

| Guide | Result |
|---|---|
| README's commands | Work. |
| Client, with curl | Works, but for `examples/bundle.mjs`. It computes the genesis hash without the step that format 3 adds, and is refused. The changelog had no step for that, and has one since b95dd784. |
| Go client | `example_test.go` compiles, and was not run. No exported function or type of `client`, `format`, `genesis`, `appkit` or `appkittest` has gone or changed its signature. |
| TypeScript | Packs, generates types, compiles and settles. |
| An application, with `examples/tips` | Tests, `conform` and the network work. |
| The bond, with `examples/bonds` | Stops at `keys join`, for which the changelog has a step. With `--force` it runs to the statement. |
| SQL | Works. A period that ends after the index is not reconciled, as the changelog says. |
| Council | The blocks work. An address that is put into `keys/operator.address` after `init` keeps the validator from voting for the first height. By the documents, `set council` now needs `accept`. The changelog had an upgrade step for neither. |
| Handbook | `init`, `genesis`, the launch, `init --follow`, `init --join`, `testnet`, a backup and its restore, a halt of four, and a recovery of two of four work. |

Not followed: members and TLS, passes, remote signers, ABCI, packages, and the council's tables of changes.

## Changed tests, from 9270abea to bb952b38

These were read, and not run.

| Test | Verdict |
|---|---|
| `TestUnpaidReferencesStopGrowing`, now `TestAReferenceThatIsGoneTakesAtMostTwelveBytes` | Looser, but the old one demanded the forgetting that was the bug. |
| `TestStateStopsGrowing` | Unchanged. It counts keys, so it passes although three of its four states now grow. Its name is false. |
| `TestThePageAfterAnEmptyOneComesFromAnotherNode` | As strict on the reader's pages, which it now counts itself. It no longer bounds the calls to the liar, which is also asked as a witness. Its new pause is against the client. |
| `TestAPastQuorumCannotForgeTheFateOfAReference` | Two cases no longer demand the true answer beside the forger, only no false one. Their old honest nodes called a height pruned and yet showed it. A new case demands the answer of an honest archive. |
| `TestRetiredKeysCannotLeadTheNextRunBack`, screened bytes in `e2e/abci` | As strict: another error, and an exact exit status. |
| `TestAFailBackIsNoticedAfterItsOnlyWitnessHasBeenWiped`, `TestAnExpiredFileIsNotOrderedWhileTheChainsTimeIsLate`, `TestANodeThatNeverHeardOfARemovalFeedsNoRemovedMember` | Moved and unmarked, with the same demand or more. The second has a stub for others' clocks, which `slowclocks_test.go` covers apart. |
| `TestAFastClockCountsOnlyWhileEveryQuorumNeedsIt` | Replaced with the rule that it stated. The new rule gives up that one right clock can refuse a file. |
| `TestALiarThatChangesItsStintProlongsNoWait` | As strict: the asker that is measured gets the same lies. |
| `TestTheLogKeepsItsHeightsWhileTheDiskHasRoom`, `TestANodeThatLacksRulesFromDoesNotDissentOnEarlierHeights`, `TestAnArchivesOldApplicationWithoutACopyReturnsByItself` | Unmarked. What remains of each bug has a new marked test, and is listed. |
| `TestOneSenderCannotUseUpAnIssuersHoldings`, `TestNoSenderStopsTheChain` | As strict. |
| The simulation's return of a validator | Looser, after seed 10006156 failed: a dissenter gets two sluggish calls for each height that it lacks. The old limit demanded a vote that promise 4 forbids. Other validators get nothing more. |
| The simulation's oracle for `adopt`; the models of the audit and the trial | As strict. They follow the rules, and still demand exact results. |
| `TestLiarsThatTakeTurnsHoldAnArchiveNoLongerThanOne` of 5083a1bd | Looser: the hour holds only once the liars are written off. The old timer also gave up honest keepers. The three scenes are kept, and what was lost is a known issue with a marked test. |

None is looser without a reason.

## Bugs that left the known issues

| Bug | Mended? |
|---|---|
| A prepared payment reaches a new invoice | Under rules 3, wholly, and its test is plain. The price is a state that grows for good, which Limits did not list. |
| An expired payment applies while the time is late | Its test is plain. It can still apply within 15 s and six block intervals, in a block that has a polka, or where right clocks hold a third or less. The changelog said none of that. |
| A removed member is fed | Its test is plain. The rest is under Limits, with a marked test. |
| The page without a quorum; TypeScript's `reference` before format 3 | Neither had a marked test. Each has a plain one now. |

## Limits and promises

The proof for a removed member holds where its validator is cut off before the removal. It does not cover the entry's "last seconds before that", whose length comes from polling.
Right clocks on a third or less do look like fast ones, so that limit holds if one fast clock may not hold files back. No test shows the payment that then applies.

The README's five promises are those of 5083a1bd. In `promises.md` one row reads weaker: that on signing twice now names an open bug and some fail-backs. The others read the same or stronger.
Each test that the promises or the known issues name exists. The diff has no path of a machine, and no tester's label outside the journal.

## Changed tests, from bb952b38 to 4c885721

Another model that wrote none of the changes read these, and ran nothing.

| Test | Verdict |
|---|---|
| `TestAStarvedNodeKeepsTheConnectionOfAClientThatReads` | Unmarked. It has the same delay and a longer one, on a socket of the kernel's. It now runs only on Linux, as the fix does. A new test demands that a full socket is still closed. |
| `TestASoleKeeperIsNeededWhileAnotherValidatorIsDown` | Unmarked, with the same case and three more. |
| `TestAReleaseThatRefusesTheFirstGenesisStartsOnANewDisk` | Unmarked and stricter: it must also import, restart and reach its peer's root. |
| The store's tests that call `reachOn` | The same demands. They set the new floor of 4 GiB to one byte, since their mock disks have a few megabytes. A new test has the real floor. |
| The gateway's mock chain | Looser: it checks no sequence of an unordered payment. Such a payment has none. |
| The relay's mock nodes | As strict. One that lacks a topic now refuses it, in the mesh's words. |
| The checker of `trial` | As strict for what its load sends. It takes a leg's height from where the transaction settled. Its load has no file of one leg, and `shelfOf` still goes by the number of legs. |
| `TestStateStopsGrowing`, now `TestLapsedObjectsKeepNoKeysOfTheirOwn` | Only its name has changed. |
| `TestAClientFollowsAValidatorThatOnlyMoves`, `TestFilesFromBeforeAnUpgradeGiveWayToASnapshotAfterLaterBlocks`, `TestTheLogKeepsItsReachAndNoMore`, `withFile`, `newCharteredCluster` | As strict: the same steps, rearranged. |

None is looser without a reason. No seed, time limit or workload of an existing test has changed.
The new tests run in virtual time, or have no clock in their verdict, but for two that allow five and ten minutes.

| Bug that left the known issues | Mended? |
|---|---|
| A starved node drops a sound connection | On Linux, for up to 10 s, and its test is plain. Elsewhere it remains, as the changelog and the journal say. |
| An upgraded ABCI application that refuses the first `app_state` stays down | Where it may import a snapshot, and its test is plain. An archive, or an application without `snapshots`, still needs the earlier program, as it does for all early heights. |
| `status --wait` and `/readyz` pass while a validator is down | For the heights that the keeper's own retention or an archive's claim covers, and its test is plain. A peer that answers with an error is taken to hold those, and a dead validator's longer retention is unknown. The journal has both. |

One listed bug has grown. Proven reads now give way sooner on disks below 20 GiB and above 80 GiB, and its entry says so.

The README's five promises are unchanged. In `promises.md` the row on removed members reads weaker. It now names the last seconds, which Limits had already, and it has lost "ever since".
"The door refuses no single" is unchanged, but under format 3 it no longer covers one leg with times.
The diff has no path of a machine, and no tester's label outside the journal.

The documents have since been corrected where these two readings found them untrue, and "ever since" is back.
