# The backfill of a node that was stranded below its halt height yielded for ever

**How it showed.** Only in a test. A node whose peers have pruned its next height, and whose snapshot would pass `halt_height`, stops once its applications have saved what it has. One that needed older heights for that would never get them.

**Found by.** A reader of the code.

**Cause.** The backfill yields while the node is behind. [An earlier fix](../node/halt-starved-the-backfill.md) excepted a node at its halt height, but not one that is stranded below it.

**Fix.** It yields to no replay once the node applies no further height, for either reason.

**Test.** `TestTheBackfillOfAStrandedNodeDoesNotYield`.

**Cost.** None.
