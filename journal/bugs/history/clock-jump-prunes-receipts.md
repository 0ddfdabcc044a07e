# A jump of some clocks deleted young receipts on every validator

**How it showed.** Two of four validators were two hours ahead for two seconds. With a retention of an hour, all four deleted heights that were a minute old.

**Found by.** The review of b06c467, by running real networks under random faults; the record does not say who found the later faults.

**Cause.** Age was counted from the newest header's time. That is a median of the clocks of a quorum, and never goes back.

**Fix.** A height's age is the least of three: by the newest header, by the node's own clock, and by the heights since, at the block interval each. Honest proposers keep that interval by timers, which a jump does not move.
So this also holds on a node whose own clock jumps, across restarts, and for heights that were dated too early. A backfill counts in the same way.

**Tests.** `TestAJumpOfTheChainsTimePrunesNoYoungReceipt` and `TestAJumpOfEveryClockPrunesNoYoungReceipt`.

**Cost.** A chain that is slower than its block interval, or has stood still, keeps that much more history.

**Beside faulty proposers that was not enough.** If they came early all the while, and the node's own clock jumped with the chain's, up to a third of the age was lost. So each height now notes how long the node had run for when it got it,
by the monotonic clock, and is pruned by age only once the node has run for the whole age since. A run goes on from the note of its newest height, and a backfilled height takes that of the one above. Both can only make a height younger.
`TestAJumpOfEveryClockPrunesNoYoungReceiptOfAHurriedChain` and `TestOnlyTheTimeThatANodeHasRunForLetsAReceiptGo` show it. Tests that make their heights in no time have a stopwatch that leaps, and so check the other three bounds as before.
It costs a field in each height's summary. At first an earlier build's history did not open for that reason, so the field now comes last and may be absent: `TestTheHistoryOfAnEarlierReleaseOpens`. An earlier build cannot open this one's. Time spent down does not count, and a history that was just replayed or fetched stays for one more age, which can double its size.
How far back a backfill fetches is still judged by the first three, since it has no note of a height that it lacks. That deletes nothing.

To count each height as two thirds of an interval was tried. Every sound node then keeps half as much again. To count no step between two headers as more than an interval would mend one jump, but not proposers that dole it out over many heights.

**Also open.** The chain's time does jump, and terms end early with it: `TestWrongClocksOnOverAThirdDoNotMoveTheChainsTime` is expected to fail. A validator could refuse a header that is far ahead of its clock.
But a header's time comes from the precommits of the height before, which is decided, so the chain might then halt for as long as the jump. A workload for `trial` that staged the jump was left out, since it fails for this reason.

**Tried first.** The node's own clock alone. That did not help the nodes whose clocks had caused the jump.
