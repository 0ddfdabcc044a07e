# What the fixes after 4d36357a cost

A model took these timings. Payments without a key cost what they did. A keyed payment from the Go client takes about 0.1 s longer, and 1,000 at once take 2.3 times as long.

## A steady load

`trial run workloads/steady.json --shorten 20 --validators 4 --cores 4 --client shipped` ran on a quiet AMD EPYC machine of 32 cores, with the two commits in turn. All six runs passed.

| Commit | p50, ms | p99, ms | CPU for a transaction, µs | Yardstick |
|---|---|---|---|---|
| 4d36357a | 224, 219, 226 | 274, 260, 272 | 62.3, 54.8, 61.7 | 78.5, 75.2, 74.7 |
| c4fa2830 | 217, 220, 224 | 258, 262, 270 | 52.3, 55.5, 60.3 | 68.4, 74.2, 80.5 |

The ranges overlap, so these runs show neither a cost nor a gain. In its first 5 s, the slowest warm-up had a p99 of 1,680 ms at 4d36357a, and of 930 ms at c4fa2830.

## Keyed payments

The libraries now [search a key's history before they send](../bugs/client/a-forgotten-key-paid-again.md).

Four validators ran the ledger, with heights of 125 ms. The harness's `SlowRelay` made each round trip 40 ms, both between them and from the client. Each commit used its own nodes and clients, on a new network for each run.
The commits ran in turn, three times each. A run timed each call nine times, or three times for 1,000 payments, after a random pause and up to the verified receipts. Every key was new, and the libraries were already connected.

**The machine was shared and very busy.** Its load average was 65 to 93 on 32 cores, and the nodes and the client had four cores that other work also used. So all times are longer than on a quiet machine, and those that need CPU most of all.
The rows without keys show the noise, since those calls search nothing.

Times are in ms. The median and the worst are of all calls, and the medians of the three runs are in parentheses.

| Call | 4d36357a, median | Worst | 6f6d51fa, median | Worst |
|---|---|---|---|---|
| Go, `Pay` | 262 (262, 208, 266) | 301 | 364 (361, 344, 429) | 471 |
| Go, keyed `SubmitAll` of 1 | 300 (315, 275, 325) | 641 | 407 (446, 380, 407) | 609 |
| Go, keyed `SubmitAll` of 1,000 | 402 (422, 314, 453) | 524 | 922 (922, 957, 896) | 1,081 |
| TypeScript, `pay` | 295 (302, 282, 261) | 803 | 328 (337, 283, 340) | 474 |
| `tx --idempotency-key`, with the start of its process | 1,014 (1,009, 884, 1,088) | 1,353 | 974 (939, 857, 989) | 1,211 |
| Go, `SubmitAll` of 1 without a key | 315 (325, 315, 315) | 421 | 315 (315, 266, 338) | 504 |
| Go, `SubmitAll` of 1,000 without keys | 463 (463, 335, 499) | 510 | 333 (345, 263, 372) | 429 |

In the three keyed rows of Go, every later run is slower than every earlier one. The differences for TypeScript and the command are within the noise.
Each of the 1,000 payments makes a search of its own. These runs do not show how much of their half second is CPU, and how much is round trips.
