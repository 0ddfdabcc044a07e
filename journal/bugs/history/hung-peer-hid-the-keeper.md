# Beside a validator that hung, an archive stopped asking the one that had its heights

**How it showed.** Two validators had pruned an archive's next heights, the third served them, and the fourth's disk hung. The third was restarted. The archive never asked it again, and stood still until it too had pruned them.

**Found by.** A tester of the fixes for archives, with real processes and delayed reads.

**Cause.** Nobody was asked twice in a last chance. That did no harm while it lasted 10 s, but an archive's [now lasts as long as any reply is awaited](slow-peer-taken-to-have-pruned.md).

**Fix.** Every second it asks again those that have failed without a verdict, for as long as some peer's first attempt is open. Later attempts earn nobody another, so the wait ends.

**Tests.** `TestAnArchiveAsksItsKeeperAgainBesideAPeerThatHangs`. `TestTwoPeersThatTakeTurnsKeepNoArchiveFromItsSnapshot` bounds the cost.

**Cost.** Two faulty peers together can make each of an archive's searches last two timeouts, where it was one. Other nodes are not affected.

**A hole in the fix.** A second tester, who broke connections between real processes, found that the stall and the loss remained if the hung validator's call broke first. The search awaited its second attempt, but with no first attempt open it asked nobody again.
One condition now decides both: for as long as a search awaits any attempt, it asks again every peer that has not declined. Time bounds it, not the count of attempts: a turn that is given eight minutes or more after the last call is not itself awaited.
So two faulty peers that take turns can make a search last two timeouts, as before. `TestAnArchiveAsksItsKeeperAgainInWhateverOrderCallsBreak` tries five orders.
