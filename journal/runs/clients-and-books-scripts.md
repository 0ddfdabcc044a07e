# The scripts of the clients' and the books' finds, before and after

All 56 scripts of those two areas ran on the programs and clients of 5083a1bd, and on 8f32cb39. Two or three ran at once on three shared cores, the second time beside a full CI.

**At 5083a1bd,** 54 showed their bug. clients-1b and clients-5 did not in this one run, so their passing now proves little. clients-1 is the same bug as the first, and the second has shown in an earlier run.

**At 8f32cb39,** 49 passed at once. The other seven:

| Script | First run | Then |
|---|---|---|
| consensus-7 | Failed: a motion's 64 heights outlasted its 30 s. No command failed for the URL. | Passed at e34c1e50, with less load. |
| outside-14 | Not staged: only 9 of its 40 broadcasts had an answer within 30 s. None was rejected. | Passed likewise, with all 40. |
| leads-14, proofs-4, proofs-5 | Not staged: no pruning in time, or too few reads went to the liar. | Passed likewise. |
| outside-9 | Not staged: `keys join` now refuses another home's key as `mb1…`, since outside-1. | A copy that gives it `keys member` shows the bug at 5083a1bd, and passes at e34c1e50. |
| leads-3 | Not staged: `tx` waits for the home's floor, which is void, since clients-7. So its payment missed the voided heights. | A copy that deletes `seen/` after the void, as the handbook says, shows the bug at 5083a1bd, and passes at e34c1e50. |

The load of books at e34c1e50 found no difference in 5,283 receipts, 7,775 movements, 278 pages and 20 statements.

`TestGoAndThePageRefuseForgeriesOnAnAmendedChain` tells Go 50 lies, and the page the 28 that bear on its views. It found no fault.
Its first form for the page shortened the page's time limit, and under load then often passed without a lie having been judged. It now waits until the page has refused the same reply five times.

## Again at 9270abea

All 56 ran on that program, three at a time on three shared cores, with outside-9 and leads-3 as adapted above. The clients' sources were being mended meanwhile.
55 passed at once. outside-13 was not staged, since the TypeScript client did not compile at that moment. It passed at 15e6b109, as did the ten others that were repeated there because they touch what had changed.

The load of books at e1b296ec found no difference in 10,236 receipts, 14,498 movements, 514 pages and 20 statements.

Five tests had never been seen to fail. With its fix taken out, each did: those of quay-1 (in Go), quay-2 (at its gateway), quay-5, quay-7 and quay-8 (at its first case). So did the new one of quay-3.

## The books' tests without their fixes

Nobody had recorded that these fail. So one line or condition of each fix was taken out at 84f8b24f, and its test was run once.

- It failed for books-1 to 8, books-12 to 15, leads-3, 8 and 13, and outside-2, 3, 4 and 14.
- That of leads-9 passed, since it covered only a helper. `TestAStatementReadsItsIndexAfterTheTimeout` is new, and fails.
- The page's test, for books-11 and leads-10, had not ended after 150 s in either case, and so gave no verdict of its own.

The load of books at 84f8b24f found no difference in 9,629 receipts, 12,955 movements, 443 pages and 20 statements.
