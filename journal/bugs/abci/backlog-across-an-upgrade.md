# After an upgrade under load, a slow copy of an ABCI application dissented for good

**How it showed.** Four validators halted at height 100 under load. The old release had run up to block 72 on three of them, and up to 70 on one that was slower, or had been away.
That one ran blocks 71 and 72 by the new rules, raised a dissent, and never voted again.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** An application that cannot undo work runs a segment once it is ordered, so a copy at the tip has run some that settle only after the halt height. All copies must therefore run those by the old rules.
[An earlier fix](snapshot-past-halt-height.md) had stopped the backlog once the node stood at the halt height. Two holes were older: the halt did not wait for the backlog,
and an earlier program on a node whose history had passed the halt height never ran it, so the handbook's way back ended in the same dissent.

**Fix.** Once such an application has committed the halt height, its driver reads from history what was queued after that height, and runs it. The node stops only then.

**Cost.** A halt takes as long as the slowest such backlog. If the earlier program cannot run it, as when a transaction makes it crash, the node does not stop by itself, and its log says what to do.
A second tester showed that with real processes. We found no bound that is safe: a node that gave up would also do so where its copy alone fails, and then dissent.
The refusal below spares an ABCI copy that dissent, but not an application that does not make it. And status 0 would then ask for an upgrade after which the copy stays down, so the halt still waits. `TestANodeHaltsBesideATransactionThatCrashesTheEarlierProgram` is expected to fail.

**A gap in the advice.** A tester of these fixes, with real processes, followed it with an application that saves every 32nd block and when it is stopped. A crash saves nothing, so the new release had to run settled blocks again, got other hashes, and stayed down on every node.
The handbook now has the operator run the earlier adapter once by itself first, which gives the application those blocks from the journal. The tester tried that on four nodes. [The adapter now does that by itself](abci-crash-loop-never-saved.md) in the usual case.

**A copy that missed the backlog.** A copy could still come to its new rules without that backlog: if its node was stopped by hand, or if it imported a state of the few heights before the backlog settled. It then ran it by the new rules, and dissented.
The adapter now refuses a segment that was ordered below `--rules-from`, unless its journal has the answer. The driver asks for those segments before it commits any height, so the copy stays where the earlier program can take it.
It imports a snapshot only once the backlog is settled: an earlier one would be refused again, and would lie beyond the halt height. `status` names the way out.
With `committed_reads` no copy has committed the earlier program's last block, so that one is still run again. An operator's replay is not refused either.

We had rejected this at first, since no upgrade could then get past a segment that crashes the earlier program everywhere, and a node cannot tell that from a fault of its own copy. But the operators can, and give the height that ordered it as `--backlog-from`.

**A bug in the refusal.** A tester of it, with real processes, killed nodes just after an upgrade, and in another run replayed a dispute. Either takes back the earlier program's last block after the new rules have begun the next.
It then no longer looked like the last, and was refused, so the application settled nothing. The journal now remembers that block, in one more number: `TestNewRulesRunTheEarlierProgramsLastBlockAsOftenAsItIsLost`.

**Tried in vain: a lower `--rules-from` in place of a new setting.** The same tester found that named queries between that height and the halt then changed their answers, and that no copy of the files was taken for a later replay.
`TestNewRulesRunTheBacklogFromTheirOwnHeightOn` and `TestAReplayWorksOnABacklogThatOnlyTheNewRulesCouldRun` guard both.

**Cost of the refusal.** Such an upgrade takes that one step more. A copy that is refused stays down even if the new rules would have given the same results.
The application protocol has one more status code. An application that cannot undo work, and is not behind the adapter, must make the same refusal itself, and `megablock conform` does not check that. `TestAnApplicationThatRunsItsEarlierProgramsBacklogIsFound` is expected to fail.
With real processes, one of four validators was stopped during its backlog and came back by a snapshot, or by the earlier program, and so did two of four by the earlier program. All four got past a transaction that crashed the earlier release. None dissented.

**Tests.** `TestWhatIsOrderedUpToTheHaltHeightRunsBeforeTheUpgrade`, `TestAHaltWaitsForTheBacklogOfAnApplicationThatCannotUndo`, `TestAnEarlierProgramRunsTheBacklogOfTheHaltHeightAndNoOther`,
`TestAnEarlierProgramRunsNoSegmentThatWasOrderedAfterTheHaltHeight`.
For the refusal: `TestACopyThatMissedTheBacklogOfAnUpgradeGetsNoOtherResult`, `TestNewRulesRunTheBacklogFromTheirOwnHeightOn`, `TestACopyThatRefusesTheBacklogOfAnUpgradeStaysAtTheHaltHeight`,
`TestAProgramThatRefusesItsBacklogAndCannotImportIsReported`.
