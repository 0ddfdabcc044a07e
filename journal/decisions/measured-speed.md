# Measuring the speed and the capacity, so that nobody sets them

## The problem

A node guessed its speed once, as 1.4 transactions a core in the time of a signature's check by Go's library. So cheaper signatures admitted no more, and payments that cost five times as much admitted no less.
That guess was also capped at twice `capacity`, which sized the lanes and cuts, and which every operator had to raise alike for over 100,000 a second.

## The speed

| Option | Verdict |
|---|---|
| Time the new verifier at the start | On paper. Signatures are now a tenth of the cost, and the rest depends on the traffic. |
| The rate that the chain settles while there is a queue | On paper. The queue is sized by the speed and bounds the cuts, so a slow network would talk itself down. [That has happened before.](shares.md#what-failed) |
| The cores, divided by the average cost of a transaction | On paper. At a low rate the cost is nearly all votes, and one application that spins would shut the door for all. |
| The machine's idle time | On paper. Neighbours on a shared machine would shut the door, and a container's quota does not show in it. |
| **The rate now, and what the node's own idle cores could carry** | Chosen. It is exact when the cores are full, and a fault cannot lower it. |

An idle core counts for what a busy one carries, or for the first guess if that is more. So for dear transactions the speed is too high until the cores fill, and then falls to the truth within seconds.
Only the node and the processes that it starts are counted. An application behind a wrapper, or on another machine, looks free, as all did before.

## The capacity

Voters allow a proposer time by the cut that they would make themselves, so validators must agree on the sizes roughly. Their speeds differ, but they all see the same cuts. So the capacity is a quarter more than the highest rate of a usual cut, and fades over five minutes, so that a stall does not shrink the lanes under what they hold.
It starts at 100,000 again after a restart, and follows within eight heights. A faulty third can raise it only with transactions that the chain orders, and only up to the million that the setting already allowed.

## One entry validator

It stopped near 160,000 a second with cores to spare. Three limits lay close together there:

- **A stream's groups went one after another,** 1,536 transactions at a time, and each took two rounds of signature checks: three parts of 384, and then one alone. By the costs in a profile that is about 6 µs a transaction on one goroutine. A group now has up to 4,096, in one round of parts of up to 1,024, which are also a fifth cheaper to check.
- **Only three cores checked submissions,** on any machine. Now half of them do, up to eight.
- **A lane holds 512 batches, which ended at 384 transactions.** At 250,000 a second that is half a second, and a batch stays for about three heights. They now end at 1,024. `TestOneLaneHoldsASecondOfAGatewaysQuarterMillion` fails with the old size.

We first took the third for the cause. With the prototypes and batches of 2,048, two validators of eleven cores settled at most 107,000, 128,000 and 146,000 a second, against 44,000, 99,000 and 155,000 with 384. The host took 150 to 520 core-seconds from each run, so those figures say little. But in the best of them heights stayed at 140 ms while the wait grew, so the queue was in front of the lane.

## What is not shown

None of this has had a run on a quiet machine, so no step has a gain of its own yet, and 250,000 a second through one validator is an aim.

**Overload still lowers what is settled.** These are thousands a second, from one run each of two validators with a core each, on a crowded machine. They show the loss, but cannot rank the two builds.

| Offered | 8 | 14 | 20 | 40 | 40 |
|---|---|---|---|---|---|
| Settled before | 7 | 13 | 17 | 8 | 7 |
| Settled after | 7 | 12 | 12 | 10 | 7 |

The cause was not found. The suspects are the clients' resends, lookups of old transactions, and the half second of queue that the door allows.

## What was not built

**One table without pointers for a transaction's watch, flight and window.** In a profile of an entry validator at 25,000 a second, Go's maps for the first two took about 1 of the node's 25 µs, and only the entry pays it. A flat table must grow all at once, under the lock that every receipt takes.
