# A failed read below a gap was answered as a pruning

**How it showed.** It was found by reading, and staged with a disk that fails its reads, as it does for want of a file descriptor. A node with a gap in its history called a height pruned that it kept below the gap.
A client would give that height up, and a dissenter could take a snapshot in its place.

**Found by.** The record does not say who; it was found by reading.

**Cause.** `explain` took every error at or below history's base for a gap.

**Fix.** For a height that is kept, only an absent key means that. Any other error is a local fault, as it is above the base.

**Test.** `TestAFailedReadCallsNoKeptHeightPruned`.

**Cost.** If that read fails while an application's results are being added, the node stops, as it does above the base. It used to drop them silently.
