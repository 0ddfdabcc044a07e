# A node that caught up could hold a full cut for every height that was on its way

**How it showed.** The table of costs was held against measurements. A faulty proposer can name a full cut of old batches at each of its turns, with one new batch or a transcript.
A node that replays those heights read each cut from its own log, and kept it while it waited for the rest. Sixteen such heights held 473 MiB of batches.
Up to 64 are on their way at once, and a cut of dense bundles takes 175 MB parsed, so by arithmetic that is up to 11 GB. It was staged on the fetcher, and not with whole nodes.

Two bounds in the same row also counted bytes as they are sent, which is a fifth of what dense bundles take: the replay's 128 MiB of fetched cuts were 700 MB, and the 320 MB that are held for an application that lags could be 1.7 GB.
That is [the lanes' old mistake](../lanes/weight-of-many-legs.md).

**Found by.** The record does not say who found it; it showed when the table of costs was held against measurements.

**Cause.** Only a cut that needed a second page from peers took one of the four turns. What came from the log needed none.

**Fix.** A height that has read over a page from the log takes one of four turns of another kind, and keeps it until it has its transcript too. These are apart from the peers' turns, so that a cut which is wholly in the log
does not queue behind all that are being fetched. A height that only waits for the lanes keeps nothing. Both bounds now count 64 bytes for each leg at least.

**Tests.** `TestFewCutsAreReadFromTheLogWhileTheirHeightsWait`, `TestHeightsOfDenseBundlesAreHeldByTheirWeight`, `TestDenseBatchesAreHeldForAHungApplicationByTheirWeight` and `TestBatchesTakeUnderTwoAndAHalfTimesTheirWeight`.

**Cost.** Cuts with over 4 MiB in the log are completed four at a time, as those from peers are, and one that is wholly there may wait behind those that are partly there. Dense heights are read from the disk again more often. No format changes.
