# Proven reads did not reach `history.reads` back if records were large

**Found by** a model-run test of resources under stress at 5083a1bd (stress-4).

**How it showed.** With 100 writes a second of 200 KB each, a height was `PRUNED` after 31 of its 40 seconds.

**Cause.** The log of changed records was also cut at 8 MiB for each second, however empty the disk was.

**Fix.** Beyond that it may take the disk but for a fifth, or 4 GiB if that is more. It may always take an eighth of the free room, which was all that the first fix allowed, and cut reads short on a disk that was mostly empty.
Some bound must stay, since a transaction of 200 bytes can change a megabyte, and a full disk stops the validator.

**Cost.** Such an application takes more disk.

**A bug that this fix brought.** At first it left a fifth or 16 GiB, whichever was less. A model-run test of the fixes (caliper-1) gave a validator a disk of 4 GiB and records of 200 KiB. The log grew until 819 MiB were free,
which is within the node's reserve, so the node ended and did not start again. On a large disk, 16 GiB can also be less than history needs to go on fetching for others. Beyond the eighth of the free disk that it may always take, the log now leaves more than each of the node's
thresholds: `TestTheLogLeavesTheRoomThatItsNodeNeedsOnADiskOfAnySize`.

**Still open.** In that last part of the disk the log gives way, though the node could go on a little longer. History needs that room to hold heights for peers, and an application does not know how much.

**Tests.** `TestReadsReachAsFarBackWithLargeRecords`, `TestTheLogKeepsItsHeightsWhileTheDiskHasRoom` and `TestTheLogGivesWayBeforeTheDiskIsFull`. `TestTheLogKeepsItsHeightsInTheLastFifthOfADisk` is expected to fail.
