# The first version

Commit `09f6d9e7c706bd682275552bb6503c9aee623931`, with one-second blocks. The question was whether the
design scales at all. A miss was expected.

## On the target rig

100 validators, each with its twelve applications on a four-core virtual machine, in 4 regions 80 ms apart, and a client
machine in each region. `workloads/steady.json --shorten 60`, every answer checked: **passed**.

| Final a second | p50 | p99 | Bundles' p99 | Reads' p99 | CPU a transaction | Peak memory |
|---|---|---|---|---|---|---|
| 30,000 | 1,000 ms | 1,570 ms | 1,560 ms | 140 ms | 36.9 µs | 3,306 MiB |

No application's p99 differed from the whole's. One `crypto/ed25519` verification took 47.9 µs on those machines.

An earlier run of the same command gave 1,620 ms and the verdict "not run": the network under the machines had left two
validators out of reach of 40 others. The steps below had the same two missing, so they were not audited either.

| Offered, tx/s | Final a second | p50 | p99 | CPU a transaction |
|---|---|---|---|---|
| 45,000 | 43,300 | 1,145 ms | 1,750 ms | 31.8 µs |
| 60,000 | 59,100 | 1,290 ms | 1,930 ms (bundles 2,470) | 27.3 µs |
| 75,000 | 71,200 | 1,550 ms | 7,050 ms | 26.7 µs |
| 90,000 | 79,100 | 1,950 ms | 16,000 ms | 25.5 µs |

**The highest rate that held a 2 s p99 was 60,000**, and for bundles alone 45,000.

## On one machine

4 validators with 4 cores each of one 32-core machine, relays adding the 80 ms, `--shorten 45`, three runs. All passed.

| p50 | p99 | Bundles' p99 | CPU a transaction | One stdlib verification | Peak memory |
|---|---|---|---|---|---|
| 1,020 ms | 1,580 ms | 1,530 ms | 60.3 µs | 78.1 µs | 3,100 MiB |
| 985 ms | 1,530 ms | 1,500 ms | 55.8 µs | 80.3 µs | 3,116 MiB |
| 1,030 ms | 1,590 ms | 1,560 ms | 59.0 µs | 79.6 µs | 3,098 MiB |

On 4 separate machines, a few commits later, the highest rate that held was 60,000 too (p99 1,870 ms), and 75,000 gave 4,200 ms.

## The first bottleneck

At 30,000 it is the block interval: a transaction waits up to 1,000 ms for a cut, and everything else takes 570 ms.

At 75,000 we expected CPU, and were wrong: a validator used two of its four cores. The limit is the time from cut to
decision. The proposer took 570 ms, half of it in the ledger's one serial stream of execution and hashing, and consensus
190 ms more. A lane gets its credit back only at the decision, so lanes ran out of credit and refused, and each refusal
costs its client 3 s.

## What surprised us

A hundred validators cost almost nothing over four. The p99 rose from 1,450 ms on four such machines to 1,570, of which 40 is the longer
wait for a batch, and the CPU a transaction from 35 to 37 µs. The extra messages are paid for by larger groups of signatures
and by each validator admitting a 25th as much.
