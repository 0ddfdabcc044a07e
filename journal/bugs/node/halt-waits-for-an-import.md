# At a chain's second upgrade, a node that had lost an application's data never halted

**How it showed.** An application had its rules from height 41 on, and the next upgrade was at 160. A validator was away for that, lost the application's data, and came back with its release and its `halt_height`.
It replayed to 160, or was stranded below, and stayed there. It began no import, neither voted nor exited, and `status` named no cause.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** The program could only import, and the peers export only recent heights. An import first waits for the node to apply the heights that it skips, so as to secure their receipts. The node never would.
On a pruned chain the node's own snapshot had been the way out, until [that was forbidden](../abci/snapshot-past-halt-height.md).

**Fix.** A node that stands at its halt height, or is stranded, has applied all that it can. The import secures the receipts of those heights, and goes ahead.

**Cost.** The receipts of the heights beyond are fetched only after the upgrade, like those that a snapshot of the node skips.

**Test.** `TestAProgramThatLacksRulesImportsOnANodeThatGoesNoFurther`.
