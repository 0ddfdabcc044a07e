# The tests and promises that changed after 5083a1bd

This is a model-run reading of the changes from 5083a1bd up to e06f46c8, by two readers who wrote none of them. The second read those after c51623d0.
For each changed test it asked whether the old one was wrong, and whether the new one is as strict. It did not review new tests or the fixes themselves, and ran no Go test.
No test of 5083a1bd was deleted without a successor, and no seed or file in `workloads/` changed.

## Tests and rigs

| Change | Verdict | Objection |
|---|---|---|
| `.ci/run` fails without a tool, fills caches first, and lists skipped subtests | Stricter. | Its summary counted a skipped subtest as run. Met. |
| `TestHoldingsOfFullLanesCostACutLittle` collects garbage first, and runs in the quiet stage | Sound. It measured other stages' load. Its sample, workload and limit stay. | None |
| `TestMegablocksAreEncodedInTurn` and `TestRepliesCountWhileTheyGrow` give the node an hour for a reset, in place of 1 s | As strict on memory, but **a change of timing**, which does not mend the node. | Met: the dropped connection is an open bug with a marked test. |
| The peers' flood sends one more topic | The old one awaited a reply to what it never sent. Stricter. | None |
| Two tests of failed syncs fail where they skipped | Stricter. | None |
| `conform` rewinds only bundles | **Narrower,** with the protocol. A node rewinds nothing else. | None |
| `conform` and `appkittest` pass rules and shifted heights | They now ask as a node does. | None |
| `examples/cosmos/pay.mjs` catches `BroadcastTxError` | Its test demands the same code and balance. Users have an upgrade step. | None |
| `TestTheReadmeStaysShort` leaves out the known issues | **Looser,** since the README must now list them. It is no fault test. | None |
| `TestANodeThatCrashesEndsWhileNobodyReadsItsLog` lost its mark | Stricter. | Its limit had gone from 5 s to 45 s. Met: it is 5 s again. |
| `TestTheCheckOfWhatAnApplicationHasSavedLeavesItsFilesAsItLeftThem` keeps its file in `$ABCI_DATA` | The old staging put state where abci.md forbids it, and would still fail. The new one was not run without the fix. | It could pass with no file ever there. Met. |
| Marks removed from two more tests of halts, two of mount points, four of signing and one of a full disk | The same staging, and the same or more checks. | None |
| `TestANodeStartsWithAnApplicationThatIsYetToBeAdded` | The old one demanded the refusal that was the bug. **A misspelt section now only warns,** since it cannot be told from a coming application. | None |
| `TestARemovedMembersFollowerSubmitsNothing` pays once the seat has ended, and gives that payment 10 s | **Its timing changed:** it allows the documented 10 s, where the marked test slept 1 s. | The wait could last four minutes. Met. |
| `TestANetworkIsOpenIfOverAThirdOfItsPowerIs`, `TestSeatsAreSharedAndExpire` | The old ones demanded the bugs. With `TestWhoYieldsASeat` they cover more. | None |
| `TestAValidatorWhoseDiskIsLowTakesOnlyHandOffs` | The refusal has a new form. As strict. | None |
| The executor's serial oracle passes growth and actors, and skips node legs | As strict for applications' legs. | None |
| The simulation removes `.hold` files in every wait | It allows what the product used to do, and only on nodes that were made wrong. So it does not check the hold, which has its own test. | None |
| `TestApplicationsAreAddedUnderLoad` | The old one demanded a false readiness. Stricter. | None |
| `TestANewArchiveFillsItselfFromAnOldOne` | The old one demanded that states be skipped. | Nothing held that new receipts are served meanwhile. Met. |
| Four tests of absent or lying keepers, and the rig of layouts, write those peers off | Stricter on loss. **Weaker on liveness,** by design: a liar holds a late archive until its operator acts. | The handbook lacked the setting, and a backfill an alarm. Met. |
| `TestAnArchiveGetsAPageThatTakesOverEightMinutes` | Still marked. A snapshot now fails it outright. | None |
| `TestANetworkOfTheFormerReleaseAdoptsACharterAndLosesNothing` unlists a follower while validators prune | The old staging relied on the bug. No assertion changed. | None |
| `TestTrueRefusalsMakeNoLiars` | The old one demanded a final refusal that could be false. It still takes no node for a liar. | None |
| Two tests of offline keys expect 0 for a repeat, and one 64 for a missing seal | The old ones demanded "never" of a payment that had applied. | None |
| `TestNoCommandReplacesAFile` lost two cases of `--out ""` | Every flag now refuses that, with a test. | None |
| The page's summary has the manifest's time | The old test demanded the wrong one. | None |
| Real keys, checksums, and new signatures and fields, in other tests and rigs | No verdict changed. | None |
| `spec/handover.pml` drops an assumption, and has two more mutants | Stricter. | None |
| The audit takes links without a certificate | Sound: each link is still verified. | It also took an unproven height. Met. |
| The audit demands that a dissent outlasts a snapshot | Stricter. | No run with the changed rules was recorded. **Met only in part.** One of the seven networks, `market`, then ran once, and broke P88 by this rule. The rule was loosened (next row), and the same record judged again: only the accepted P9 broke, 40 of 94 promises were kept, 53 were not tried, and all 32 lies were caught. Both verdicts read `FAIL`, and no partial record can pass. `tx` exited with 0, 1 and 3, but never 64. |
| The audit's `dissent_stands` also takes a dissent at or above the new rules, if those begin above the first one | **Loosened after it failed,** and rightly: a release that is still wrong differs anew, and a node keeps the higher dissent. The run had one at 1056, and then one at 1069. The node must still never vote or be ready. Stricter than at 5083a1bd, which here demanded only the certified state. The other case is unchanged. | A new dissent satisfies it, so the audit does not show that the skipped one waits for the operator, as P88 says. `TestADissenterThatSkipsItsHeightWaitsForItsOperator` does. No planted lie ends the dissent in this case. After the reading, `audit/PROMISES.md` was made to say so. |
| `TestTheClientPaysOnceAndReadsTrulyAmongLiars` gives its liars reserved ports, and names a caller with a wrong token | As strict as at 5083a1bd: one wrong token or followed redirect still fails it. The old ports could have been another test's. That this caused its one failure is **inferred, not shown.** | None |
| `TestAnOldApplicationThatLosesItsFilesReturnsByItself` is marked as a whole | **Weaker, and the old one was not wrong:** its two passing cases went with [a fix that was undone](../bugs/abci/lost-files-needed-an-operator.md). Neither test nor fix was in 5083a1bd. It now also demands, outside its mark, that files which turn up again still fit. | The known issues still confine the bug to an ABCI application with neither a copy nor snapshots. It now stays down with either. Corrected after the reading. |

## Scripts that replace a find's own

| Find | Verdict | Objection |
|---|---|---|
| core-4, with a shorter window and a longer wait | The reader ran it on 5083a1bd, and it shows the bug. | None |
| payer-6, whose operator mends the file if the log says so | Likewise. | None |
| storage-7, for an application's archive | Likewise. | None |
| core-5 and apps-10 | By their author's runs, both show the bug on 5083a1bd. | They awaited the new advice, and so could not. Met. |
| access-4 | Read only. It demands that a truncated file revokes and does no more. | There was no successor. Met. |
| K58, now `TestNoChainIsFoundedWithAnAccountListedTwice` | Read only. It fails if the chain begins. A chain that was already founded so has no test. | None |

## Promises

| Change | Verdict | Objection |
|---|---|---|
| A faulty `config.toml` without members [revokes them all](../bugs/node/reload-in-part.md) | Weaker, and the argument holds. One and the same file is a truncation and a revocation, and a test always demanded the second. | The handbook still said both. Met. |
| A late archive and a backfill wait without a timer. An unheard follower stops pruning. | Availability given for safety. | Met, as above. |
| A dissenter that skips its height waits for its operator | Restores the earlier promise, at the cost of its vote. | None |
| A follower needs over a third's word to serve strangers, or to take an ABCI snapshot | Availability given for safety. | None |
| `rewind` never covers singles | Asks less of applications. | None |
| The indexer waits at its start only for `--timeout` | `--help` always said so. | None |
| A statement from an index with `--first-height` is not reconciled | No proof lists an account's holdings, so the old word was false. | None |
| `comet-rpc` listens only on loopback, and settles two or three transactions a second for an account | Recorded costs of fixes. | None |
| One payer's bundles may take 6 MiB in place of 4, if they avoid the application where most wait | A looser bound, which a fix needs. | None |
| Exit status 64, and 3 for more cases | Status 1 now needs evidence. | The audit's P92 lacked 64. Met. |
| The known issues no longer say that no bug gives a wrong answer or loses data | The old sentence was false. | The entry on `amend`'s slips cites a test that now passes, and has a drafting note in it. Corrected after the reading. |
