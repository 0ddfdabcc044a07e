# A longer block interval cut the reach of reads at once, and a restart forgot a shorter one

**Found by.** A model that tested the operator's tools at 4d36357a (ops-3). Another showed the restart (t-ops-3).

**How it showed.** After the council went from 50 ms to 1 s, reads reached 30 s back in place of ten minutes. After it went from 500 ms to 50, a restarted node called kept heights `PRUNED` until the next commit.

**Cause.** The kit divided `history.reads` by the present interval, although the log's heights were made at the old one. At a start it divided by the genesis's.

**Fix.** The reach in heights still grows at once, but shrinks at each commit only by as many heights as took the time of the new one, going by the mean length of those that it covers.
The store saves that number with its state, under a key that 4d36357a ignores, and drops it if the operator has changed `history.reads`.

**Options.** The node could send the oldest height to keep. That is exact, but needs a new field in the protocol, and the application may be run with another setting than its node. A first thought was to let the floor rise
as if old heights had the shortest interval. That is the unsafe end: it gives up more time than has passed.

**Cost.** After a lengthening, the log keeps more than it must for a few times `history.reads`, and never more heights than before.

**Test.** `TestReadsReachAsFarInTimeThroughChangesOfTheIntervalAndRestarts`.
