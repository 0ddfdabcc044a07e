# A small retention in bytes lost most of its receipts to one file of the batch log

**Found by.** The record does not say who found it, or how.

**Cause.** The batch log is freed by whole files, which had 64 MiB whatever the retention. A pruning that freed none left history as large
as before, so the next one, two seconds later, took another step, and so on until a file went. The default's step is fifty files, and did not suffer.

**Fix.** A file holds half a step, which is a thirty-second of the retention, but at least 4 MiB and at most 64 (`Retention.LogFileBytes`).
Nothing changes for an age, an archive, or 2 GiB and more. With 1,000 transactions at each height, so many heights were kept:

| Retention | Before the first pruning | At the fewest, before the fix | At the fewest, with it |
|---|---|---|---|
| 128 MiB | 428 | 64 | 302 |
| 256 MiB | 832 | 423 | 638 |
| 512 MiB | 1,576 | 1,209 | 1,369 |

**What still counts** is truly on the disk, and the retention bounds the disk. Pebble's write-ahead logs, which it recycles, grew to 93 MiB in those runs.
A table that a pruning has cut counts whole, which added up to 7 MiB, and can cost a second step. Files from before the fix, or from under a higher retention, keep their size until they go.

**Test.** `TestASmallRetentionStaysMostlyFull` fails with files of 64 MiB.

**Cost.** Under a small retention the log starts files more often, each with its syncs. A history that outgrows such a retention has up to 16 times as many, and a search for a batch may try each.
