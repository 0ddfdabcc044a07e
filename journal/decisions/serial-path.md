# What bounds a build

**The problem.** `BenchmarkFlood` stayed near 400,000 a second with half of 16 cores idle, and the goal was 700,000. Among 100 machines a build took 27 ms for 2,000 transactions,
and 4.4 µs a transaction under `quarter-million.json`, which allows under 4. **Neither goal has been reached.** This entry says what bounds each, and what gained a little.

## The flood is bound by a chain of stages, each mostly on one thread

We logged every call and stage. These are medians in ms from the start of a build, on a quiet EPYC, from one of three like runs. The flood had 16 cores and the other 8.

| Stage | A flood, with cuts of 30,000 | 5,000 every 50 ms | What is serial in it |
|---|---|---|---|
| Ordering | 0 to 9.5 | 0 to 1.9 | The cut's IDs, the charges, and gathering the segments |
| The first calls are encoded | to 14 or 17 | to 2.9 | One goroutine reads each of an application's transactions |
| The exchange's segment | to 41 | to 6.9 | All of it |
| The ledger's segment | to 47 | to 8.8 | The changes, with a SHA-256 for each tally, and storing the records |
| The bundles' passes | 48 to 65 | 9.3 to 13.5 | Dealing, coding and judging in the node; then the exchange, and lending once more |
| The last seals, and settling | to 69 | to 15.3 | |

The ledger's first seal runs beside the passes, and ends before them. No stage has half of the time, so no one change can make the flood 1.8 times as fast.
The exchange's thread is not waiting: on a shared Xeon it ran for 17 to 28 ms of a segment's 24 to 43, or about 3.3 µs a trade. Its segment and its legs alone therefore allow under a million a second, and builds cannot overlap.
To reach 700,000, ordering, both segments and the passes must each lose two fifths.

## On eight cores the bound is CPU

Under `quarter-million.json`, 100 proposers spent 80 ms of a build of 116,000 on ordering, 250 on segments, 133 on passes and 51 on the end.
A validator took 24.3 µs a transaction, a proposer about 2.5 more, and the kernel's tunnels perhaps 4. That is 3.9 µs on eight cores, so by our estimate a perfect schedule would gain an eighth.
A trace of the kernel's scheduler agrees. In a flood on eight cores, eight threads were waiting on average, and the ledger's and the exchange's got no more than any other's share.

## Each change by itself

A shared Xeon ran two programs side by side, since one after another they differ by a fifth. CPU is in ms for a voter's height.

| Change | Measured by | Before | After |
|---|---|---|---|
| The window's IDs are in tables whose slots are prefetched | Adding them, in a profile of heights of 2,500 | 0.46 | 0.32 |
| 32 MiB more garbage may gather in an application | The applications, heights of 2,500, three pairs | 40.4, 39.8, 39.7 | 38.6, 38.5, 38.1 |
| A save takes its changed keys from its segment of the log | Saves, in the same profile as the first row | 5.4 | 4.0 |
| Small calls leave the runtime's monitor asleep | The applications, heights of 1,500, four pairs | 28.6, 29.3, 29.4, 29.2 | 28.1, 27.8, 28.0, 27.4 |
| Long numbers, a read's copy, a lock for each single, a lock for each posted key | Execution, in that profile | 11.0 | 10.7 |
| A rehearsal scouts its first bundle like any other | Three builds of 1,500 had made 2 to 8 calls for that alone. No time shows it. | | |
| The rows' tree is hashed while the segments run | Not timed. Among 100 it took a sixth of ordering's CPU. | | |
| The bundles' results are hashed beside the check of the transcript | Not timed. It took a third of settling. | | |
| A state that just fits its memory gets no pages | Not timed. Among 100, announcing to lending took 1.5% of the node. | | |
| **All,** against 6fe4d6a9, three pairs on four cores each | The applications, heights of 1,500 | 27.2, 28.9, 29.2 | 24.7, 26.8, 26.4 |
| | The node | 11.6, 12.5, 12.3 | 11.3, 11.6, 11.9 |
| | A build's median, in ms | 13.0, 14.5, 13.5 | 12.3, 13.1, 12.3 |
| | The applications in a flood of 12,500 a cut, in µs a transaction | 12.3, 11.1, 13.0 | 11.0, 10.3, 11.9 |
| | That flood, in thousands a second | 146, 170, 126 | 154, 172, 129 |

On 16 shared cores the flood carried 322, 347 and 296 thousand before, and 328, 335 and 298 with an earlier set of these changes. So it has not moved.

The benchmark's window is small and has one expiry a height. Among 100 at 200,000 a second, Go's maps for it took 7% of the node, so the first row should gain more there.

**Lending had pages by chance.** With two million accounts it takes 97% of what may stay whole. But each of 1,024 shards was held to its exact share as the state was loaded, and shards differ by 2%.
One shard with pages makes the state a paged one, with a lower limit. We found that only because a profile had the announcer in it.

## What gained nothing, and wrong guesses

- **Compiling with a profile.** Four pairs showed a tenth less CPU in the applications, and it was on the main line for half an hour. But a prototype had been in the tree while that one program was built.
  Built apart, the applications took 12.3, 13.2 and 13.4 µs with the profile, and 12.5, 12.9 and 13.0 without. It had [gained nothing before](no-gain.md), which should have warned us.
- **That prototype was SHA-256 in sixteen lanes.** So it takes about a tenth off the applications on this Xeon, which is 3 or 4% of a validator. Zen 3 lacks the instructions. It stays out by [our rule](own-less.md).
- **Sixteen threads for an application, and eight for a seal:** 386, 418 and 377 thousand a second, against 271, 414 and 423. We had guessed that a pass waits for a processor behind the seal.
- **Waking threads for a quarter as much work,** in postings and seals. At 1,500 a height the ledger's segment ended 0.4 ms sooner, and the build no sooner, since the chain of passes is longer.
- **Sorting a save's keys bucket by bucket** cost a small save more than it spared.
- **Low priority did not keep other work off the measured cores.** A third of their time went to builds at nice 15, and calls waited up to 4 ms behind them. The idle policy does.

## Not built

| | What it would gain | Why not |
|---|---|---|
| Ordering's loop behind its screening, and segments encoded on all cores | About 5 ms of the flood's 69 | Nothing on cores that are all busy |
| The first pass dealt while the segments run | 3 ms of those | The scheduler must first know which applications are ready. |
| A draft without a lock for each read and write | About 8% of the exchange's segment, and 1% of the CPU | A call that runs out of time would have to copy its writes. |
| Flat passes | Perhaps 4 ms | It is a second form of items in the protocol, for the proposer alone. |
| Scouting bundles before the cut, at ordinary rates | Nothing | The last to arrive still need a pass for each leg. |
| No seal or commit for the heights that a trailing copy passes | A quarter of a small height | Reads are promised at each of the last 64 heights. A node that is two seconds behind already skips older ones. |
| No commit for an idle application | 0.3 ms a height for each | See [the cost of a height](cost-of-a-height.md#left-undone). |
