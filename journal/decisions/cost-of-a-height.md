# What a height costs, when there are twenty a second

**The problem.** At 50 ms a proposer's 33 ms of fixed work would take two thirds of a core, and a build of 104 ms would span two heights.
We wanted an idle application to cost nothing, and `BenchmarkFlood` to reach 1.8 times the 389,000 a second of ee4f8228. **Neither has been reached.** [A later look](serial-path.md) found what bounds the flood.

## How it is measured

`BenchmarkHeight` builds a height every 50 ms with twelve real applications, and then verifies the same heights as a voter. `BenchmarkFlood` now keeps heights in flight, as the engine does.
Both are in `cmd/trial/internal/replay`. The figures are from a quiet EPYC.

Before most of the changes below, on 8 cores, in milliseconds for a height:

| Transactions | Proposer's CPU: applications, node | Build: p50, p99 | Voter's CPU: applications, node | Verify: p50 |
|---|---|---|---|---|
| 100 | 14.2, 8.6 | 4.2, 7.6 | 11.3, 6.8 | 2.2 |
| 1,500 | 35.9, 17.5 | 9.6, 13.0 | 28.4, 12.1 | 7.8 |
| 5,000 | 76, 31.8 | 18.9, 41 | 58, 25.5 | 15.9 |
| 12,500 | 156, 85 | 39, 87 | 152, 65 | 43 |

So shorter heights shorten the build by themselves: 100,000 a second is 5,000 in a height. In the last row ordering ends at 4.1 ms, the segments at 22, the bundles' passes at 33.6 and the build at 36.1.

**The floor.** An empty height needs [about 3 ms](fixed-cost.md), and takes 5 on a crowded machine: 3.1 in the node and 2 in the applications. The rest of the first row comes from waking cold processes for a few transactions each.
Under a flood, a height can be no shorter than ordering, the longest segment and the passes, one after another. That segment is the exchange's, which runs on one thread.

## What has changed

- **A copy runs on while its commit waits for history's disk.** A sync that outlasted a height would have left it ever further behind. Each height is still committed, and one sync covers several.
- **Applying a height no longer tidies the IDs** before the next can open, and ordering asks ahead for the IDs of the heights in flight.
- **A build's end** does not parse the manifest that it has just made, and splits the results in parallel.
- **The kit does not merge the layers of heights in flight.** With three of them, that took half of the ledger's time in a draft. It looks through them instead.
- **A step runs while its parent is hashed.**
- **A record's numbers are written without a loop.** By the profile, the exchange's singles take 16% less.
- **A goroutine for a call grows its stack once.** Growing it by steps was a tenth of the node on small heights.
- **A proposer without work waits for some,** so an idle chain makes eight heights a second.

The shares above are from profiles on a crowded machine. **On the quiet one, the flood shows none of these gains beyond its noise.**
Here are three rounds of 45 heights of 30,000, in thousands a second on 16 cores. Each row includes those above it. A dash is a run that the time limit cut off.

| | | | |
|---|---|---|---|
| One height at a time | 319 | 397 | 341 |
| Heights in flight | 348 | 396 | 342 |
| No merges in the kit | 369 | 346 | 345 |
| Commits, IDs and the build's end | 384 | 353 | 353 |
| Steps beside hashing | – | 360 | – |
| *Not kept:* every change, with 8 threads for an application | 396 | 361 | 398 |
| *Not kept:* every change, with three times the rehearsal's intake | 397 | 367 | 409 |
| Every change, with joined legs and the rows' tree (9f6cb558) | 432 | 359 | 402 |
| Every change, on 32 cores | 303 | 350 | 381 |

So the median is 402,000, about that of ee4f8228 on another day, and **32 cores are no faster than 16.** Every run kept between 7.5 and 8.8 cores busy, at 10 to 16 µs in the node for a transaction.

`BenchmarkHeight`, in milliseconds, before and after the changes. Four such runs shared the machine, which makes them slower than the first table's.

| Transactions | Build, p50 | Verify, p50 | Voter's node, CPU |
|---|---|---|---|
| 1,500, before | 14.1, 13.9, 11.5 | 10.0, 9.7, 9.3 | 16.8, 16.6, 15.6 |
| 1,500, after | 13.2, 13.2, 10.7 | 8.8, 8.7, 9.3 | 15.8, 15.4, 17.2 |
| 5,000, before | 35.6, 28.1, 22.3 | 21.7, 21.4, 22.0 | 33.6, 32.6, 34.4 |
| 5,000, after | 33.6, 26.0, 20.3 | 19.2, 18.7, 19.9 | 28.3, 30.3, 29.1 |

A build is 5 to 9% shorter in every pair, and the verification of 5,000 is a tenth shorter. A height's fixed cost has hardly moved.

## Wrong guesses

- We expected heights in flight to raise the flood by themselves. They did not, and half of 16 cores stayed idle. We blamed the kit's merges, but removing them gained nothing that shows.
- The benchmark held all its cuts on the heap, and a crowded machine's profile was full of page faults. We took those for much of the node's 12.6 µs. With the cuts off the heap it still takes about 12.
- One thread for an idle application saves nothing.

## Left undone

| | What it would gain | Why not yet |
|---|---|---|
| No commit for an idle application | 0.3 ms a height for each | Reads, landmarks and the restart all take the committed height for the copy's. |
| The commit in the next call | An eighth of the fixed cost | It changes the protocol, and reads would trail by a height. |
| Flat passes for bundles | About 6% of the serial path | Time. |
| Ordering before the build | 4 ms of 36 | Order depends on the header's time and on the parent's whole manifest. |
| The exchange's markets in parallel | Perhaps the largest part of the flood's gap. Profile on a quiet machine first. | Its segment's transactions share accounts. |
