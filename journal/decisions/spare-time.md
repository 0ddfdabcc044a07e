# Signatures in spare time

## The problem

Builds form a serial loop, so whatever slows one lengthens the height, and a longer height has more to build. On 8 four-core virtual machines at
60,000 tx/s, a build took 16 µs a transaction, where it takes about 6 on idle cores. Half of the node's time goes to signatures, on up to five goroutines.
Those that nobody is waiting for had the same claim to a core as the build and its twelve applications.

## Options

`steady.json --validators 4 --cores 4 --rate 75000 --capacity 160000 --only measure --shorten 18 --client shipped` on one quiet machine, the variants in turn. Times are in ms, and the yardstick was 64 to 92 µs.

| | p99 | A height | CPU a transaction, µs |
|---|---|---|---|
| As it was | 4,180, 735, 760 | 621, 209, 217 | 60.3, 45.4, 46.7 |
| More processors for Go's runtime, so that the kernel decides who runs | 730, 940, 680 | 202, 257, 188 | 46.4, 48.2, 44.8 |
| **That, and the verifying threads 10 nicer** | 670, 655, 635 | 189, 186, 180 | 46.9, 46.0, 46.1 |
| That, and groups of 1,024 signatures in place of 384 | 660, 745, 690 | 182, 207, 188 | 45.0, 47.4, 45.7 |

The run of 4,180 was the machine's first, and its cores waited four times as long for the host as any other's.

Then 8 four-core virtual machines, 80 ms apart, at 42,000 tx/s, alternately. They were slow, with a yardstick of 70 to 73 µs.

| | p50 | p99 | Bundles' p99 | A height | CPU a transaction, µs |
|---|---|---|---|---|---|
| `59898a8` | 575, 580, 645, 560 | 925, 980, 1,760, 850 | 1,215, 1,310, 5,400, 930 | 253, 253, 286, 247 | 58.1, 58.2, 60.7, 59.2 |
| With spare time | 535, 550, 515, 515 | 950, 990, 830, 840 | 970, 925, 820, 830 | 222, 230, 213, 215 | 58.9, 60.2, 60.8, 60.6 |

## The choice

Package `spare` has the threads. Only the arithmetic runs there, with no lock held. Submissions are checked as before, and so are batches that a proposal names, unless their check has begun.

Heights are about an eighth shorter on busy machines, for about 2% more CPU. **On the virtual machines the p99 of singles did not move**, but for one bad run.
The garbage collector must stop those threads too, and so waits for them to get a core. We suspect that this costs the tail what the builds gain, and have not measured it.

Spare time alone can be starved. With 33 busy goroutines on four cores, a computation of 8 ms took 110 at the median, and a third as many were done as at the usual priority.
A cut names only what is verified, so a backlog that has not been empty for 200 ms now gets the usual priority. The tables above are from before that rule.
In the same trial the collector's longest pause grew from 0.7 ms to 5.

## Who is verified first

An attack found three ways to make a vote wait for the workers. Each is shown in fake time, with one worker at 10 µs a signature, where the vote missed its 200 ms.

| The faulty | Why it worked | Now |
|---|---|---|
| Send a full batch for each worker, or hundreds of tiny ones of which one is invalid | A check that has begun in spare time keeps its worker. On two busy cores, 4,096 real signatures took up to 210 ms there, and 40 at best. | A heavy group, and the search for the culprit in a failed one, have the usual priority. |
| Poll eight times 2 MB at once | All pinned batches stood in one queue, ahead of the lanes. The rate of prefetches is paid afterwards, so it bounds only their average. | Rounds go first. Prefetches and lanes share the rest by weight. |
| Send a full cut in a notice for the second round | The first round's batches queued behind it. | Each source has a queue, and the one that has had the least goes next. |

Taking turns by groups would not do, since a group of the faulty can be twenty times as large. Nor would putting prefetches into their poller's lane: an invalid one blames nobody, and could spoil every honest group.

## What failed

An earlier series on those machines, at 50,000 tx/s, showed nothing. The unchanged program had a p99 of 3,780, 1,100 and 1,005 ms in it, as the hosts grew quieter, and with spare time 3,280, 2,780 and 945.
Once the cores are full, no order of work helps.

## Wrong guesses

- That Go's scheduler was the trouble, since it preempts only every 10 ms. More processors alone gained nothing.
- That larger groups would pay under load. The saving was lost in the noise.
