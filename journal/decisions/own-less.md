# What of our own earns its place?

## The problem

Three pieces of the node do what a library does, only faster: an equation that checks many signatures at once, a SHA-256
routine for AVX-512, and hand-written protobuf code for the two messages of `Execute`. Each was justified by a microbenchmark. But the first
decides who may spend, and the second what a root is, so a reviewer must trust them as far as a library that thousands use.
The rule is now that ours stays only if it gives a tenth or more of the highest rate.

## How it was measured

Four validators of four cores on one quiet machine, with the rate raised by 10,000 tx/s every 6 s:

```sh
go run ./cmd/trial run workloads/ceiling.json --cores 4 --capacity 160000 --client shipped
```

One program had a switch for each piece, and the variants ran in turn. The highest rate is where the p99 first crosses
1 s, interpolated between two steps. The yardstick was 68 to 89 µs, and near that rate the four cores are nine tenths busy.

| | Highest rate, thousands of tx/s | Median | CPU a transaction at 70,000 tx/s, µs |
|---|---|---|---|
| All ours, six runs | under 55, 86, 89, 91, 92, 92 | 90 | 63.0, 42.8, 41.9, 44.1, 42.0, 42.5 |
| The library's batch verifier | 90, 91, 91 | 91 | 45.5, 47.4, 48.1 |
| Generated protobuf code | 83, 84, 87 | 84 | 43.3, 44.1, 44.2 |

The one run under 55 was the first on that machine, and its cores waited four times as long for the host as any other's.

## Signatures: ours was deleted, and is back

Alone, on senders skewed as Tidewater's are, ours took 11.0 µs a signature and the library 12.4. With 5% bad ones they took 29 and 35.
In the node that was about a tenth more CPU at 70,000 tx/s, and no change in the highest rate that the runs above can show. So `711d94c` deleted ours.

Then 16 validators on four-core virtual machines, 80 ms apart, held less than they had before: about 71,000 tx/s within 1 s, against 78,000 at `c808963`, in one run each.
Much else had changed, so the two verifiers then ran alternately on those machines, in `6f54e72`, with a yardstick of 52 to 54 µs.
The clients' records of these runs were lost, so there are no latencies. The validators' own records give the length of a height, in ms:

| | At 70,000 tx/s | At 80,000 | At 90,000 |
|---|---|---|---|
| Ours, two runs | 207, 188 | 353, 222 | 600, 500 |
| The library's, two runs | 250, 231 | 462, 375 | 600, 500 |

The library's heights at 70,000 are about what ours would be at 77,000 or 78,000, and a p99 is about three and a half heights. So on the kind of machine that the network is meant for,
ours gives about a tenth, which is just at the line. It stays, since the highest rate is far below its goal. That rests on two runs each, and should be measured again with latencies.
Our guess at the difference is that a virtual machine's four cores are shared more than the large machine's, so that checking signatures slows the build beside it.

## The codec: not decided

Generated code cost 7% of the highest rate, which is under the line. But that variant checked no bounds on what an application can make the node allocate, which the hand-written decoder does,
and it was not tried on a surge of bundles, where each leg crosses the codec several times. Ours stays until both have been measured.

## AVX-512: deleted

The machine above has no AVX-512, which is itself a result: the slowest machines of a quorum set the pace. On one that has it, a sum of 74 bytes took 31 ns against 49
with the SHA extensions. Sealing 40,000 writes took 38 and 40 ms of CPU against 43 and 47, and with 64 past heights kept 60 and 63 against 60 and 67 (`BenchmarkHeight` in `appkit/internal/store`).
That is at most 0.2 µs a write, or 1% of a transaction's cost. The routine for the SHA extensions stays: it is 2.5 to 3 times as fast as the standard library, and sealing is on the path of every build.

## Wrong guesses

- That one quiet machine would stand for the virtual ones. We concluded from it that signatures do not bear on the highest rate, because they are not part of a build.
- That the machine for the comparison had AVX-512. Three runs "without it" were therefore three more of the unchanged program, and are in the first row. They show the noise.
