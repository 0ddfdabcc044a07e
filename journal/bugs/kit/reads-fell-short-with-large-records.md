# Proven reads did not reach `history.reads` back if records were large

**Found by** a model-run test of resources under stress at 5083a1bd (stress-4).

**How it showed.** With 100 writes a second of 200 KB each, a height was `PRUNED` after 31 of its 40 seconds.

**Cause.** The log of changed records was also cut at 8 MiB for each second, however empty the disk was.

**Fix.** Beyond that it may take the disk but for a fifth, or 16 GiB if that is less. It may always take an eighth of the free room, which was all that the first fix allowed, and cut reads short on a disk that was mostly empty.
Some bound must stay, since a transaction of 200 bytes can change a megabyte, and a full disk stops the validator.

**Cost.** Such an application takes more disk.

**Still open.** In that last part of the disk the log gives way, though the node could go on a little longer. History needs that room to hold heights for peers, and an application does not know how much.

**Tests.** `TestReadsReachAsFarBackWithLargeRecords`, `TestTheLogKeepsItsHeightsWhileTheDiskHasRoom` and `TestTheLogGivesWayBeforeTheDiskIsFull`. `TestTheLogKeepsItsHeightsInTheLastFifthOfADisk` is expected to fail.
