# Two faulty peers kept a node from ever believing that a height was pruned

A request was given up only at the end of a round in which no attempt was younger than 10 s. Two peers took turns at holding it and saying "not yet", so no such round came.
A node then took no snapshot, a backfill never ended, and a node with a damaged batch stopped.

**Found by.** The review of b06c467, with a test of catching up.

**Fix.** Once those who say "pruned" are credible, everybody left is asked at once, and all share one last chance of 10 s. Everybody is also asked after a minute in which somebody has said so, but the request is given up only if the word is then credible.

**Tests.** `TestTwoPeersCannotKeepANodeFromTheSnapshotThatItNeeds`, `TestTwoPeersCannotKeepABackfillFromEnding` and `TestTwoPeersCannotStopANodeThatHasADamagedBatch`.

**Cost.** That last call can bring the same page from many peers at once. One liar can cause it, but only for a request that has already gone unserved for a minute.
