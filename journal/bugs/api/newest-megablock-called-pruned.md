# Just after a snapshot, the newest megablock was called pruned

**How it showed.** A validator took a snapshot at height 1110. Asked for its newest megablock, it said that the oldest height kept was 1111.

**Found by.** The review of b06c467, by its audit with real processes.

**Cause.** The newest was taken to be the node's height, and a snapshot brings no megablock of its own height. A stream from the newest ended in the same way.

**Fix.** If the newest was asked for and turns out to be pruned, the read moves on to the oldest that is kept, and waits for it as for any height. That also covers a snapshot that comes during the read.

**Test.** `TestTheNewestMegablockIsNotCalledPrunedAfterASnapshot`. The fix costs nothing.
