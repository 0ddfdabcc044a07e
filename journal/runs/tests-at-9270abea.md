# Tests at 9270abea, and of the fixes after it

All were model-run, on real processes under light load, on a crowded machine. 9270abea was never released: CI failed on [one test](../bugs/client/endless-empty-pages.md). So charter format 3 and the built-in applications' rules 3 changed once more after it.

## Three tests of about 40 minutes each

| Part | Finds | What held |
|---|---|---|
| The core | abacus-1 to 3 | Three records: 7,062 heights, 125,649 requests, 63 amendments. No bundle was split, no receipt changed, and no key signed twice. 31 episodes of fail-over and fail-back around changes of keys. |
| Clients and connectors | jetty-1 to 6 | 341 payments beside frozen and dead nodes. Invoices, lots and deals across upgrades from 5083a1bd and 6fdf59ee. |
| The operator's tools | lever-1 to 5 | 36 episodes of wipes, old copies and absences, 41 power cuts, and upgrades of a private network to format 3. |

The core's records were checked against 215 promises: 75 were kept, 7 broken, and 133 got no verdict. Three of the 7 are broken only by their letter (P128, P142, P192).
The checker is that of [the last test](tests-at-720fe602.md). It was changed in five places after its own records failed, once by loosening a rule on pages, and nobody has checked those.

Not tried: Byzantine peers, Horcrux, containers, TLS, floods, and full load.

## Tests of the fixes

| Part | Finds | Of those, brought by a fix |
|---|---|---|
| Clocks, and stints that are passed on | pendulum-1 to 5 | 1, 2 and 4 |
| Clients, references and passes | gauge-1 and 2 | Both |
| Applications and history | caliper-1 to 4 | 1, 3 and 4, and the lack of evidence in 2 |
| The index, statements and `comet-rpc` | folio-1 to 4 | 1 |
| The fixes of those finds, up to 84ee6503 | vernier-1 to 4 | All four |

Of the 33 finds in all, these stay listed: abacus-2, gauge-2, folio-3 and 4, vernier-1 and 2, and pendulum-3 for format 2 and `singles_only`.
vernier-3 and 4 are costs of their fixes, which the changelog gives. pendulum-2 needs a node of 9270abea. The rest are mended.

Nobody has tried to break c1e320aa, c8da3894, ba6b5b03 or 1252ba12. The narrowing of K66 met no forger on real nodes, the stints that are passed on met no liar, and no real case reached the new path of TypeScript's `reference`.

`books-load` at 4c885721 found no problem in 10,637 receipts.

## The audit

At 9270abea it failed, with `broken=P9,P25,P60,P88,P102` and one network incomplete.

- P88 was [a bug](../bugs/execution/dissent-showed-a-splits-evidence.md).
- P60 and P102 were the audit's fault. Its model lacked the rows that format 3 gives operators.
- Four scenes with backups called a function of the audit in its former way.

With those mended it ran twice, on eight cores of a crowded machine. The product has not changed since the second run.

| Commit | Last line |
|---|---|
| e805fd6e | `PASS broken=P9,P25 kept=92/95 accepted=P9,P25 faults=147 skipped=0 unstaged=0 violations=6 lies_caught=136/136 seconds=979`, with P54 not tried |
| 4c885721 | `PASS broken=P9,P25 kept=93/95 accepted=P9,P25 faults=147 skipped=0 unstaged=0 violations=6 lies_caught=136/136 seconds=1034` |

## Tests that fail by chance

The short tests of every package but the simulation, `cmd/trial` and `e2e/` ran over 7,000 times in all, with their process paused for up to 350 ms at random. None failed.
Two other failures were bugs in the product: `TestOneLyingWitnessCannotHaveAnAlarmNameAnotherTransaction` about once in ten runs, and `TestABuiltInApplicationSkipsTheHeightsBeforeItsRules` at b5474325.

`TestAnUpgradedApplicationSkipsNoResultsUntilMostPeersHavePrunedThem` failed in CI at 9fd31f20, and in 4 of 120 repeats. The test was wrong. Its two peers pruned height 1 only after the node had that height, so the node could fetch the results first, and then rightly took the snapshot.
With a pause there, the node had the results and the test failed. The peers now prune first, which passes with the same pause. Its demands are unchanged.
