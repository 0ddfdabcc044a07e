# What a transaction costs the node

## The problem

With `steady.json --validators 4 --cores 4 --client shipped` the node took 41.5 µs a transaction, against a goal of 24. **That goal is missed,** even after [a second round](#a-second-round-fewer-and-larger-batches).
Figures are in µs, from a crowded machine with a yardstick of 51 to 62, one run each.

Hints were sent and used, and a sender's terms were merged. Signatures took 15.6 of the profile's 37.9 because the groups were small.

| | Signatures in a group | Each | Why |
|---|---|---|---|
| Admission, a quarter of all | about 50 | 32 | A tick of 8 ms brings no more, and there is no hint yet. Square roots take 12. |
| The other lanes | 150 | 10 | Whoever might propose or stand in soon waited only 2 ms. Of four validators, that was all. |
| The same among 100 validators | 610 | 8.5 | |

`BenchmarkVerify/skewed/hinted` takes 12.7, 11.0, 10.1, 6.0 and 6.2 in groups of 64, 128, 256, 1,024 and 4,096. So the floor of 5.9 needs a thousand in a group, and admission cannot reach it.
Of the other 22, HTTP/2 and the API took about 6, and Go's scheduler 2.

## Changes, each by itself

| Change | Before | After | Measured by |
|---|---|---|---|
| Only the first in line checks promptly, and the rest gather for 32 ms, not 20 | 11.0 in groups of 128 | 6.0 in groups of 1,024 | The benchmark alone, which bounds the gain |
| Scalars from edwards25519 | 0.83, 0.92 | 0.36, 0.30 | A benchmark of one signature's |
| A hinted key skips the table of keys, and small order is told by the library's list | 0.63 | 0.40 | Profiles |
| The lanes' index is a table that prefetches | 0.55 | 0.1 to 0.2 | Profiles |
| Proven claims are looked up in a loop of their own | 0.8, 1.0 | 0.3, 0.7, 0.8 | Profiles of `sift` |
| Histories are indexed without copying outputs, and prefetch | 0.8, 0.8 | 0.6 | Profiles |
| A call's stack grows once | 0.8, 0.5 | 0.2 to 0.5 | Profiles, within their noise |
| Applications hear of all verified batches, with no cut made for it | 1.4 | not measured | 100 machines at 100,000 tx/s, where it held the lanes' lock 14% of the time |

**The whole node and its p99 were not compared on a quiet machine.** Under a load of 200 on 32 cores, heights took over 300 ms and groups were large either way. The node then took 33.9 before, and 35.2, 32.2 and 30.2 after.
A proposer that stands in now lacks up to 32 ms of batches in its first cut, unless it had learnt that it would lead.

## What failed, or was not built

| Idea | Result |
|---|---|
| A faster square root | curve25519-voi, edwards25519 and CIRCL all take 3.2 to 3.7. |
| A library for AVX-512 IFMA | `narya-ed25519` could not be had. We write no field arithmetic of our own. |
| Counting a batch in the index only when asked | Written and dropped unmeasured: clients' surveys ask all the time. |
| Huge pages | A random read of 512 MiB took 0.19 against 0.29. A first touch of 4 KiB took 8.6 once and 0.15 then, against 1.8. [The node had shown no gain](../runs/one-machine.md). |

At 100 validators and 30,000 tx/s, votes' signatures take 1.8, the mesh's reads and writes 2.9, and Go's scheduler 4.1. None was changed. At 100,000 the last two take 1.3 and 1.1.

## A second round: fewer and larger batches

Node and applications took 53 against `be37683`'s 60, and the goal is 0.6 of that. **They now take 0.78, so it is missed.**
These ran in turn on a virtual machine of 32 cores, with `--shorten 20`, the new generator, builds without cgo, and `--free` for `be37683`. The new commit also has changes to applications and rounds.

| | CPU | Of it the node | p99, ms | Yardstick |
|---|---|---|---|---|
| `be37683` | 62.2, 58.4, 61.4 | 41.6, 41.6, 43.6 | 410, 406, 412 | 73, 85, 80 |
| Now | 43.2, 48.1, 48.4 | 29.7, 33.2, 33.4 | 370, 380, 410 | 68, 95, 86 |

Each change was measured once on a crowded machine, with a yardstick of 52 to 60. That drift may explain a part of the first two gains.

| Change | The node, before and after | Why it gains |
|---|---|---|
| A busy client lingers for up to 16 ms, not 2, and all streams admit on one beat | 39.1, 33.6 | Admission's groups grew from 41 to 84, and the mesh wrote a third less often. |
| A proposer gathers signatures as voters do, and all wait for 40 ms | 33.6, 28.5 | "First in line" looked two heights ahead, which was three validators of four. Groups grew from 275 to 800. Its cut now takes unchecked batches. |
| Timers have slack | 27.9; 26.9 at 250 µs, 25.8 at 1 ms | Go's monitor thread wakes less. Applications went from 12.6 to 11.7 and 11.5. Validators swapped settings every 2 s within one run. 500 µs was chosen. |
| The API reads 512 bytes ahead | not measured | Its reads were 1.1% of the node. |
| The library tells a key of small order again | 0.55 **more**, by `perf` | Our own comparison with its list was cryptography of our own, for too small a gain. |

Lingering costs a busy gateway about 3 ms on average, and several gateways on one node about 9, by calculation. Under 1,000 transactions a second to an endpoint, a client lingers as before.
While a lane is restricted, or after a failed round, a cut takes only checked batches, and so lacks up to 40 ms of them.
A cut ends the gathering. Without that `TestGatewayHandsOffAndTakesBack`, whose heights take 2 ms, failed 23 times of 24. The runs above predate this.

| Not kept | Why |
|---|---|
| Huge pages, a third time | Two validators with them took 10.56 and 10.72 s, and two without, in the same run, 10.33 and 10.42. |
| Admission in one group with the other lanes | By counting additions, their groups would shrink by as much as admission's gained. Not built. |
| Groups of 2,048 | 15% fewer additions, but a vote could wait twice as long for a group in spare time. Not built. |
| A larger table of decoded keys, shared by all | It would save 0.2, by calculation. Not built. |
| Hints from clients | They would move a square root to the client, and save none. |
| Weights of 64 bits | A fifth fewer additions, but a weaker check than the library's. |

### Why each row stays over twice its floor

Shares are from a profile of the run that took 28.5, with the monitor thread's from `perf`. A validator admits a quarter of the traffic, and answers 170 reads and probes a second. The floors assume neither.

| | Measured | Floor | Why |
|---|---|---|---|
| Other lanes' signatures, three quarters | 5.2 | 4.4 | It is within twice. |
| Admitted signatures, a quarter | 4.6 | 1.5 | Somebody must take the square roots, and a group of 1,000 would wait 130 ms. |
| Reads and HTTP/2 | 3.4 | none | A read passes through five goroutines and several writes. At this rate each wakes cold, and the whole takes about 500 µs. |
| Admission, receipts, lanes and mesh | 4.4 | 1 | Tables keyed by a random ID miss the processor's cache at each stage, and each peer gets its own encrypted copy. |
| Ordering, charges, calls to applications and results' hashes | 3.7 | 0.6 | The same misses, and dozens of calls in each height. |
| History, its indexes and the disk | 1.7 | 0.3 | Over 100 syncs a second, whatever the rate. The floor has no index. |
| Votes, the Go runtime and the rest | 5.5 | 0.1 | Wake-ups are dear in a virtual machine, and a transaction allocates about 4 KB. |

Outside signatures and the runtime, no function of ours has 2% of the node.

### The peak

A `peak.json` of 10 s at 100,000 a second, 3 s of lull and 10 s at 150,000 ran after each of the new commit's runs, with `--cores 6`.

| Cores' wait for the host | `peak`: p99, CPU | `step` | Generator in `step` |
|---|---|---|---|
| 434 s; the machine's first | collapsed; 119 | collapsed | 58% late |
| 12 s; `--capacity 200000` | 510; 39 | 127,000 settled a second, p99 6,450 | on time, at 43 |
| 109 s | 625; 40.5 | 92,000 a second, 10% unanswered after 6 s | 3.5% late |

**`step` cannot pass there:** at a yardstick of 90, 150,000 times 39 µs is 5.85 of six cores, and the door refuses the excess.
Against the stand-in, the generator sent 150,000 a second on eight cores in time, at 31. With a real network it also runs the relays and retries the refusals.

## A third round: the same work for less

Only changes that alter no byte and no timer were tried. **They gain about 0.6 µs of 30, so the goal is still missed.** The profile is flat: signatures take 41 to 48% of the node, system calls 7 to 13%,
Go's maps 4 to 6%, allocation 4 to 6%, the scheduler 4 to 5%, and marking for the collector 1 to 2%.

These are ns of CPU, as the median and range of five runs, with both variants side by side on a crowded machine.

| Change | Before | After | Benchmark |
|---|---|---|---|
| A run's postings are sorted by radix, for each posting | 87 (81 to 101) | 32 (30 to 42) | `WriteRun` |
| Outputs are hashed side by side, for each result | 353 (328 to 387) | 245 (222 to 257) | `Results/root` |
| Results are encoded into one allocation, of 66 bytes each and not 187 | 71 (57 to 103) | 34 (30 to 37) | `Results/encode` |
| A reply's receipts share one path's memory, for each receipt | 767 (687 to 852) | 646 (597 to 712) | `Settlements` |
| They also share the tree over a sub-block's 4 segments | 2,122 (1,981 to 2,326) | 659 (557 to 714) | the same |
| Or over its 64, as when an application catches up | 8,317 (8,042 to 9,436) | 607 (588 to 724) | the same |
| A path's steps are written and read in place | 646 (597 to 712) | 461 (370 to 497) | the same |

One cost showed only in overload. A node whose height stands still asks its peers for links four times a second, and hashed the genesis with all its founders three times for each.
That was 1.7% of the CPU and 7% of the bytes allocated, in four starved nodes. It now keeps the hash. Such nodes were not profiled again.

Then `98bac95d` and all the changes, with the set below, ran in turn on a quiet machine of 32 cores, with `--shorten 25`. Shares are from 10 s of one validator's profile.

| | Before | After |
|---|---|---|
| The node, µs | 36.0, 30.4, 30.9, 30.7 | 34.4, 31.4, 29.8, 29.0 |
| p99, ms | 380, 370, 368, 370 | 378, 370, 368, 368 |
| Writing a run, which comes about every 20 s, % | 3.8, 2.2, 2.5, 2.8 | 1.0, 1.3, 1.0, 1.1 |
| Results' trees, % | 1.1, 1.3, 1.5, 1.7 | 0.6, 1.0, 1.1, 1.0 |
| Encoding receipts, % | 0.7, 1.2, 0.9, 1.1 | 0.1, 1.2, 0.2, 0.8 |
| The replay window and the cut's IDs, % | 0.6, 1.1, 1.1, 1.4 | 1.2, 1.0, 1.5, 1.4 |

The whole node's gain is within the noise. The 0.6 is the sum of the shares. `peak.json` was not run.

| Not kept | Why |
|---|---|
| A set that prefetches, for the replay window and the cut's IDs ([patch](node-cpu-window-set.patch)) | Go's maps took 4% of a starved node. With cuts of 15,000 its benchmark took 638 ns against 824, but the real node above gained nothing. With 7 million IDs of one expiry, its worst height took 180 ms against 25. |
| The same set for a group's distinct claims | 347 ns against 389, within the noise. |
| Not hashing IDs again for our own batch | 0.05 µs, by calculation. Not built. |
