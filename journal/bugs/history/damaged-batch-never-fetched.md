# A damaged batch that a client or a start met was never fetched again

**Found by.** A model-run test of storage at 5083a1bd (storage-5).

**How it showed.** After one changed bit in `data/batches`, an archive answered `INTERNAL` for that height and stayed ready. The validators then pruned the last sound copies.

**Cause.** Only a peer's request and an application's replay noted damage, and a claim left out even that.

**Fix.** The read that misses the data notes the height, and an archive claims damaged heights. If a start finds skipped records, a missing or short file, or no newest batch, it reads all heights again, newest first.
That scrub outlasts a restart, and an archive claims what it has yet to reach.

**Cost.** A power loss that tears a record is followed by one background read of all batches, which rests half of the time.

**What is left.** A bit that changes in an older file is noticed only when something reads it.

**Test.** `TestAnArchiveClaimsEachHeightOfWhichAStartOrAReadMissesData`. It showed that the first version missed a file that was cut between two records.
