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

## Signatures: ours is deleted

Alone, on senders skewed as Tidewater's are, ours took 11.0 µs a signature and the library 12.4. With 5% bad ones they took 29 and 35.
In the node that is about a tenth more CPU at 70,000 tx/s, and no change in the highest rate that these runs can show. The reason is that heights
stop keeping up when the builds do, one after another, and signatures are not part of a build.
So the equation, its cache of keys and the search for a culprit are gone. What is left chooses the size of a group. `41828f7` is a commit that has ours.

## AVX-512: deleted

The machine above has no AVX-512, which is itself a result: the slowest machines of a quorum set the pace. On one that has it, a sum of 74 bytes took 31 ns against 49
with the SHA extensions. Sealing 40,000 writes took 38 and 40 ms of CPU against 43 and 47, and with 64 past heights kept 60 and 63 against 60 and 67 (`BenchmarkHeight` in `appkit/internal/store`).
That is at most 0.2 µs a write, or 1% of a transaction's cost. The routine for the SHA extensions stays: it is 2.5 to 3 times as fast as the standard library, and sealing is on the path of every build.

## Wrong guesses

- That the piece with the most CPU would matter most to the highest rate. The codec takes a third of the CPU that the equation saves, and costs more of the rate, because it runs inside a build.
- That the machine for the comparison had AVX-512. Three runs "without it" were therefore three more of the unchanged program, and are in the first row. They show the noise.
