# A dry run mixed two heights, saw pending references, and blamed a sound application

**Found by** model-run tests at 5083a1bd (rules-3 and record-4, leads-6, stress-6).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| It said "applied" at a height that had used the reference. | Keys, times and the reference were checked once, and the height was read again for each attempt at the legs. | Each attempt takes one view of the state, and the time of the height above it. | `TestADryRunJudgesAReferenceByTheHeightThatItNames` |
| It said `duplicate` because of a bundle that later expired unrun. | A row takes a reference at ordering. | It looks for the holder among the pending work, outside the state's lock, and leaves that out. A real transaction is still `duplicate` meanwhile. | `TestADryRunSeesNoReferenceOfAPendingTransaction` |
| With over 4 MiB of writes it said `APPLICATION_UNAVAILABLE`. | The error lost its identity on the way from the application. | It keeps it, and the answer is `TOO_LARGE`. | `TestADryRunThatWritesTooMuchBlamesNoApplication` |

The search costs one pass over the backlog, and only for a reference that is in use.
