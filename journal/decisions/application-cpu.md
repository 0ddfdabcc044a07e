# The applications' CPU

**The problem.** On `steady.json` a validator's twelve applications took 18 to 19 µs a transaction, against a floor of 4. With 30 million accounts the four cores were full, and the p99 was 1,310 ms.
The aim was 10 µs. **They now take 13 to 14, so that is missed.**

## Where it went

`perf record -e cpu-clock -g -p PIDS` on one validator's applications, under `steady.json --shorten 20 --validators 4 --cores 4 --client shipped` on a crowded machine (yardstick 55). Sampling each thread inflates the scheduler's share.

| µs a transaction | At `f65af9c1` | At `f47d3307` |
|---|---|---|
| Go's scheduler and its monitor thread | 4.5 | 2.9 |
| The transport, its codec, and growing stacks | 3.1 | 1.4 |
| Saves and commits | 2.8 | 2.1 |
| Allocation and the collector | 2.2 | 1.4 |
| Fresh pages | 1.4 | 0.5 |
| Sealing | 2.2 | 3.2 |
| Executing, and queries | 2.4 | 2.6 |
| **All** | **18.5** | **14.3** |

Two fifths were fixed costs of about 400 calls a second, each of which finds the caches cold. Sealing rose since a reused node misses the cache and a fresh one does not: once the old program began to free heights, it too took 3.3.

One pair on a quiet machine, with `--shorten 15`. The old node ran first and had the worse yardstick, so this overstates the gain.

| | Yardstick | p99, ms | CPU | Of it the applications | Peak MiB |
|---|---|---|---|---|---|
| Before | 88 | 476 | 80.1 | 27.3 | 3,320 |
| Changes 1 to 6 | 77 | 402 | 67.3 | 19.2 | 2,802 |

## Each change by itself

Benchmarks ran alternately on four threads of a crowded machine.

| Change | Measured by | Before | After |
|---|---|---|---|
| 1. Direct calls | `BenchmarkExecuteOverASocket`: µs for 1, 100 and 10,000 items | 123, 356, 6,480 | 38, 173, 5,380 |
| 2. Trees are compared a level at a time | the store's `BenchmarkHeight/keep=64`: a commit's CPU, ms | 3.8, 4.1 | 2.2, 2.1 |
| | a save's, for each height | 75, 70 | 72, 70 |
| 3. One counting sort makes a segment of the log | the same | 72, 70 | 53, 56 |
| 4. A sweep hashes one key a stub | `BenchmarkPages -keys 8000000 -memory 96`: a height's CPU, ms | 141, 143 | 130, 124 |
| 5. Keys are read ahead in groups | its reads' CPU, ms | 57, 52 | 51, 50 |
| 6. Large heights stay in memory for 10 s, not 30 | a validator's MiB, in the pair above | 3,320 | 2,802 |
| 7. A state may be a quarter over its memory before it gets pages | not timed | | |

**Direct calls.** [The protocol](application-protocol.md) chose unary gRPC, which passes a call through six goroutines and codes its headers. That also took a twelfth of the node's CPU.
Where both ends of a Unix socket are ours, the five frequent calls now go as plain frames, one at a time on each of up to eight connections. Closing one cancels its call, so nothing is multiplexed. gRPC serves the rest, and its pings still decide when a process is dead.
A pool of gRPC streams was not built: by the profile it would save three fifths as much. A second socket would have spared the look at a connection's first byte, but another user could bind that name in a shared directory.

**Reading ahead** also woke four threads every 15 ms for a few hundred keys. A call now begins with one reader, and takes more only after a slow turn. No benchmark times that part.

**Past heights.** We first kept only 64 in memory. But an export of an older one would then rebuild its whole tree, which any peer could ask for, and 64 short heights are too brief for an importer. So the limit is in bytes, with 10 s at least.
Under load, a snapshot must now begin within those 10 s. An older read goes to the log, so the API now charges for that from 10 s on.

**Change 7** came from a surprise: `peak.json`'s two million accounts were just over the exchange's memory. Reading ahead took 3% of the applications' CPU there, and announcing to them 1 to 8% of the node's.

## What gained too little

| Idea | Result |
|---|---|
| One processor for each of the nine small applications | They took 4.75 and 4.71 µs on two validators, against 5.2 and 5.5 on the other two of one run. A save would then hold up calls, so it needs a governor. |
| A timer slack of 2 ms, to quiet Go's monitor thread | At 6,000 tx/s with gRPC, 282 and 233 ms of CPU a second against 339 and 291. With direct calls, 195 and 229 against 184 and 207. |
| [A draft remembers its reads](application-cpu-recalled-reads.patch), so that a write needs no second search | 3,000 transfers took 4.4, 3.7 and 4.5 ms, against 4.8, 4.3 and 4.4. The exchange gained nothing. |

## What is left

No function takes over 7% now, and that is SHA-256. The nine small applications take two fifths of the CPU for a fifth of the singles: each has the same calls and saves as a large one, and those with a queue of expiries write several keys for each new record.

**The build is no faster under overload.** `peak.json`'s traffic on 4 validators of 6 cores, with changes 1 to 6 (yardstick 85), had a p99 of 640 ms at 100,000 a second, at 48 µs of which the applications took 15.
Offered 150,000, it settled 105,000. That would need 7.2 cores at the same cost, so the CPU gives way first, and builds wait for it: about 6 µs a transaction at 100,000, and 9 beyond.

## A second look, at `0bbd1965`

**It gained 0.5 to 1.4 µs, and the applications still take 12.5 to 13.** [The roofline](roofline.md#the-applications-rows) says where.

Three programs ran as the validators of one network, under `steady.json` on a crowded machine, with `perf record -e cpu-clock -a -g` for 10 s. `BenchmarkBuild -txs 4300 -rest 100ms -builds 120` ran side by side, and differs by 1 µs between like programs.

| µs a transaction | In the network | Of it the collector and fresh pages | Go's scheduler | The benchmark |
|---|---|---|---|---|
| Before | 13.2 | 1.26 | 0.89 | 15.1, 15.0, 14.9 |
| A draft remembers 16 reads, and results share allocations | | | | 16.5, 15.3, 13.9 |
| **Also: a seal reuses its lists, and a draft is sized by the last** | 12.5, 13.0 | 0.85, 0.83 | 0.92, 0.92 | 13.5, beside the third |
| That, with [a quiet socket](application-cpu-quiet-socket.patch) | 12.7 | 0.79 | 0.70 | |

The second row shows no gain here. It stays since it took 6 to 10% off the applications' CPU for [bundles](hiccups.md#more-room).

**The quiet socket lost.** Go's poller wakes the sender of each message when that is read, and the reader hands each call to another goroutine. The patch ends both with two more epoll instances, on Linux only, and that is worth 0.2 µs.
Sixteen SHA-256 sums at once with AVX-512 might save 0.4 µs. We did not write it, since it would be more cryptography of our own.

Afterwards, a save stopped reading the nodes that its two trees share. In the store's `BenchmarkHeight/keep=64` it took 44.9 and 42.3 ms a height, against 47.7 and 50.1.
