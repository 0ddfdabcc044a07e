# Proven reads did not reach `history.reads` back if records were large

**Found by** a model-run test of resources under stress at 5083a1bd (stress-4).

**How it showed.** With 100 writes a second of 200 KB each, a height was `PRUNED` after 31 of its 40 seconds.

**Cause.** The log of changed records was also cut at 8 MiB for each second, however empty the disk was.

**Fix.** Beyond that it may take an eighth of the disk's free room. Some bound must stay, since a transaction of 200 bytes can change a megabyte, and a full disk stops the validator.

**Cost.** Such an application takes more disk.

**Test.** `TestReadsReachAsFarBackWithLargeRecords`.
