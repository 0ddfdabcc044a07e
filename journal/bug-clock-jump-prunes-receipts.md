# A jump of some clocks deleted young receipts on every validator

**How it showed.** Two of four validators were two hours ahead for two seconds. With a retention of an hour, all four deleted heights that were a minute old.

**Cause.** Age was counted from the newest header's time. That is a median of the clocks of a quorum, and never goes back.

**Fix.** A height's age is the least of three: by the newest header, by the node's own clock, and by the heights since, at the block interval each. Honest proposers keep that interval by timers, which a jump does not move.
So this also holds on a node whose own clock jumps, across restarts, and for heights that were dated too early. A backfill counts in the same way.

**Tests.** `TestAJumpOfTheChainsTimePrunesNoYoungReceipt` and `TestAJumpOfEveryClockPrunesNoYoungReceipt`.

**Cost.** A chain that is slower than its block interval, or has stood still, keeps that much more history.

**Still open, beside faulty proposers.** If they come early all the while, and the node's own clock jumps with the chain's, up to a third of the age is lost: `TestAJumpOfEveryClockPrunesNoYoungReceiptOfAHurriedChain` is expected to fail.
To count each height as two thirds of an interval mends that, and was tried. But then every sound node keeps half as much again as its operator has sized the disk for, and `TestPruningByAge` and two more tests rightly fail.
An operator who wants that margin can set it. A cure without the cost needs a record of the node's own running time, kept across restarts.

**Also open.** The chain's time does jump, and terms end early with it: `TestWrongClocksOnOverAThirdDoNotMoveTheChainsTime` is expected to fail. A validator could refuse a header that is far ahead of its clock.
But a header's time comes from the precommits of the height before, which is decided, so the chain might then halt for as long as the jump. A workload for `trial` that staged the jump was left out, since it fails for this reason.

**Tried first.** The node's own clock alone. That did not help the nodes whose clocks had caused the jump.
