# A third reading of the changed tests

A model that wrote none of the change read the tests, checkers, known issues and documents that were changed from `99a5c866` to `a49b503d`.

## Looser or wrong, and still so

1. **Three open bugs have no marked test:** the web page without a quorum, TypeScript's `reference` before format 3, and seed 1750000103 of the simulation. That seed applied no new transaction for 190 s. Mends of the simulation then changed its history, and it passes. Its cause is unknown, and nothing shows it now.
2. **Two wrong answers are open with a fix that nobody has tried:** the expired payment beside a late time, and the prepared payment that outlives its invoice. The journal describes both fixes.
3. **The stream that stayed open for 40 s left the list as no bug.** Its test shows that a lost transaction explains it. The streams over slow links were not examined.
4. **Two limits show our own number.** Some bound on an equivocator's statements, and on a remote signer's places, is unavoidable. 64 and 1,024 are choices.

## Repaired after this reading said so

5. **Three open bugs had been moved to the limits,** though the journal named a fix for each: the two in 2, and the reference that retired keys leave undecided. The last had lost its marked test to one with the opposite verdict. All are listed as open again, with marked tests.
6. **The harness skipped a test whose amended network was not ready in a minute.** That covered CI's only run of the promises' tests without the race detector. It now fails.
7. **CI ran no seed with old machines, nor a bare world with fences.** It now runs 124.
8. **`TestHostileBundlesMakeNoOtherWait` put the honest bundle only in front,** and passed with the twins' bug planted. It now has one on either side.
9. **The changelog** lacked the upgrade step for references above 2^63, and the cost of the bound on how far a current node may trail. It promised too much of a `move` to a wrong address. `council.md` had dropped its warning about a thief of the node key.
10. **`audit/PROMISES.md`** listed three mended bugs. And the known issues lacked that a slow network's first payment takes 120 to 170 s, against 20 at `5083a1bd`. It has an entry and a marked test now.
11. **`audit/TESTS.md`** named a wrong test in 8 rows, and lacked one in 13. In 10 more, a part of the promise has no test, which the rows now say. P175, that the council cannot move an asset, has none at all.

## Looser, and justified

12. **The simulation was changed after 12 seeds had failed.** It seeks links from all peers at once, as a node does. Its operator knows added validators, and names one as gone whose keys are only on a stuck old machine, which is the documented remedy. The lemma on pruning excuses only an application that has leapt beyond its node's last height. Two thirds of its worlds of whole nodes now meet format 3, so those seeds have other histories.
13. **`TestNoSenderStopsTheChain` was changed after it failed on a starved machine.** It has 2,000 accounts in place of 10,000, and judges waits only if its load was on time. `TestHostileBundlesMakeNoOtherWait` demands no wait at all, in fake time. On real nodes only the median is checked.
14. **Five more long scenes do not run under the race detector:** that one, and four in `e2e`. All run without it.
15. **`trial`** lets a bundle expire early if it is past its `not_after`, as format 3 has it, and lets ordering reject what the hostile sender marks as odd.
16. **`TestALedgerRunsRules2WithoutItsAccountsFile` has no successor as strict.** An old network's ledger still needs the file. But the node fetches it, and the ledger does not offer those rules until then.
17. **Marks went with an easier scene.** The fail-back beside a liar runs under format 3, the unused ABCI application under a charter, and the follower's pass with a credential. Each is what its fix needs. The `move` to a wrong address has the harness's patience in place of 8 s. Tests that call `format3Mends` demand the bug under format 2, where it stays until a motion.
18. **`TestAMixInFewLanesIsCutAtMostOfTheSpeed` went with the exception that it tested.** The changelog has the cost.
19. **Two tests of disks.** One damages no empty file. The other removes `MOUNT` before an archive starts on a new disk, which the documents now ask for.
20. **The new bound in `TestWithheldBatchesCostNoRoundAndAHeightOneRoundTripAtMost`** was raised from 105 ms to two round trips after it failed at 117. There was none before.

## Narrower promises

Each now names an exception that was listed or documented elsewhere: proven reads while the disk is short, second signatures, a removed member's follower, that no bundle starves, refusals within a share, and when an application's node checks a signature. Links from a node that is not current state no height. P95 no longer says that every validator adopts, and the audit now wants over two thirds where it wanted one.

## As strict

- The audit's check of charters moved to `ordering.mjs`, which runs for every network.
- `TestReadsGoToANodeThatCanAnswer` and `TestMemoryStaysFlatUnderALease` have their earlier demands back.
- The tests of void links, named queries, `comet-rpc`, the inventory, streams in a backfill, clocks, fences, and the chain of `5083a1bd`.
- The models of `trial` and the audit under rules 3, and `spec/stints.pml`.
- Those that only lost a mark, moved, or gained a field or a case.

Every test that a document outside the journal names exists, and every marked test is listed. Every open entry but those in 1 names a marked test. No committed text has a path of a machine.

## Not read

Most of the product's code, most journal entries, `spec/ignorance.pml`, and a few new test files were not read. Of the tests in `audit/TESTS.md` the bodies were read, but few of the functions that they call, and of the TypeScript ones little but the names. One test was run, that in 8. That a new test fails without its fix is its author's word.
