# After an upgrade under load, a slow copy of an ABCI application dissented for good

**How it showed.** Four validators halted at height 100 under load. The old release had run up to block 72 on three of them, and up to 70 on one that was slower, or had been away.
That one ran blocks 71 and 72 by the new rules, raised a dissent, and never voted again.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** An application that cannot undo work runs a segment once it is ordered, so a copy at the tip has run some that settle only after the halt height. All copies must therefore run those by the old rules.
[An earlier fix](bug-snapshot-past-halt-height.md) had stopped the backlog once the node stood at the halt height. Two holes were older: the halt did not wait for the backlog,
and an earlier program on a node whose history had passed the halt height never ran it, so the handbook's way back ended in the same dissent.

**Fix.** Once such an application has committed the halt height, its driver reads from history what was queued after that height, and runs it. The node stops only then.

**Cost.** A halt takes as long as the slowest such backlog. If the earlier program cannot run it, as when a transaction makes it crash, the node does not stop by itself, and its log says what to do.
A second tester showed that with real processes. We found no bound that is safe: a node that gave up would also do so where its copy alone fails, and then dissent. `TestANodeHaltsBesideATransactionThatCrashesTheEarlierProgram` is expected to fail.

**A gap in the advice.** A tester of these fixes, with real processes, followed it with an application that saves every 32nd block and when it is stopped. A crash saves nothing, so the new release had to run settled blocks again, got other hashes, and stayed down on every node.
The handbook now has the operator run the earlier adapter once by itself first, which gives the application those blocks from the journal. The tester tried that on four nodes. [The adapter now does that by itself](bug-abci-crash-loop-never-saved.md) in the usual case.

**Still open.** A copy can come to its new rules without that backlog: if its node is stopped by hand, or if it imports a state of the few heights before the backlog settles.
We considered having the adapter refuse a segment that was ordered below `--rules-from`. But then no upgrade could get past a segment that crashes the earlier program everywhere.
The adapter cannot tell the two apart, since only a later manifest shows by which rules the others ran it.

**Tests.** `TestWhatIsOrderedUpToTheHaltHeightRunsBeforeTheUpgrade`, `TestAHaltWaitsForTheBacklogOfAnApplicationThatCannotUndo`, `TestAnEarlierProgramRunsTheBacklogOfTheHaltHeightAndNoOther`,
`TestAnEarlierProgramRunsNoSegmentThatWasOrderedAfterTheHaltHeight`.
`TestACopyThatMissedTheBacklogOfAnUpgradeGetsNoOtherResult` is expected to fail.
