# A receipt was missing after an application's outage

**How it showed.** `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention` failed in two runs of five. The transaction that had waited through the outage was final,
and a third of a retention later no validator had its receipt.

**Found by.** The gate, at a71af516.

**Wrong guesses.** In both runs three copies had leapt to the height of the fourth, so we suspected the leap. We also suspected the lookups, since the validators had said that they kept the height.
Neither was at fault. A second after they had said so, the validators of the first run kept only the heights from 2,147 on, and the copies had come back at 2,139. The receipt had been pruned.
[An earlier failure](../../decisions/gate.md), which we put down to a client that sent its transactions several times, looks the same.

**Cause.** The lanes log a batch before anyone knows which height will order it. They mark it to stay for eight reminders, which is 332 heights with blocks of 50 ms, and about 16 s at any interval.
The log deleted a file only once history's floor had passed that mark. So the batches of 332 pruned heights stayed on the disk, and counted against the retention: 255 of the test's 384 MiB.
Pruning then took step after step that freed nothing. In one run it moved the base from 138 to 452 in 22 s, while the log grew from 395 to 502 MiB. It ended at the 100 heights that are always kept.
The outage had no part in it. The test passed only when it looked before the pruning had got that far: in a run that passed, the receipt had less than two seconds left.
The store's own tests marked each batch with its own height, and the simulation judges a pruning by the bytes on the disk, so neither could see it. The default retention of 50 GiB lost a fraction of a percent at Tidewater's load.

**Fix** (`history/spent.go`). After a pruning or a sweep, history looks up the batches and transcripts of the oldest kept heights in the log's indexes. It deletes the files below the first that they use, if the chain has durably passed their marks.
A file whose mark is still ahead must stay, since a height to come may order one of its batches. No pruning can free it, so it no longer counts against the retention, and it goes once the chain has passed the mark.
The lanes' promise, the marks and every stored form are unchanged.

| The test with real processes, one run each on a busy machine | Before | With the fix |
|---|---|---|
| Heights kept before the outage | 104, in 492 MiB | 359, in 364 MiB |
| Heights kept a third of a retention after the repair | 180 to 195 | 406 to 425 |
| Heights kept below the receipt's at that time | 9 to 24 | 204 to 223 |

The deletion gave all of that gain, since no file had to stay in that run. Leaving those files out of the count matters once 400 heights outweigh the retention, as when the machine is slow:
without it, the store's test below falls under 140 heights where 213 fit, as it does with no fix.

**Not chosen.** A shorter mark would make the lanes write waiting batches again, before a vote, and would only shrink the loss. Leaving all such files out of the count, and deleting none sooner, would let every disk exceed its retention by 16 s of traffic.

**Tests.** `TestTheBatchesOfPrunedHeightsCostNoReceiptWithinTheRetention`, with and without an outage, fails without any one part of the fix.
`TestPruningKeepsABatchThatIsOrderedLongAfterItWasLogged` and `TestPruningKeepsTheBatchesThatABackfillHasFoundInTheLog` fail if it deletes too much. The test with real processes now prints each validator's answer when it fails.

**The margin of that test.** It passed six runs of six on four cores of a machine with a load of 300 to 560. The validators then kept from some 60 to 220 heights below the receipt's.
The retention must also hold a window of 100 heights and about 77 MiB of Pebble's logs, and a slow machine puts more bytes into each height. By our estimate the receipt would rightly be pruned
if heights had about 1.1 to 1.3 MiB throughout the test's last 30 s. The most that we saw after a repair was 0.8.

**Cost.** Each step of pruning reads the summaries and certificates of up to 1,024 heights, and a page of an index for each batch that a filter does not rule out. We did not time that.
The log always holds the last 20 s or so of batches, so a retention that is smaller than those is exceeded, as it was before, and now by a little more.
With the lanes' marks, `TestADiskStaysWithinBoundsThroughAnOutage` took 29 MiB for a retention of 12 and kept 172 heights. Without the fix it took 26 MiB and kept 72.
