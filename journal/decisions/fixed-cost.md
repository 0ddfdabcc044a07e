# What a validator costs before its first transaction

**Problem.** Among 100, a validator of ee4f8228 used about 1.5 cores that did not grow with the rate. A machine that loses most of its time to other tenants has little more, so it falls behind.
The goal was to halve that. **It has not been halved.** The cost of a vote has been, nearly, but heights are now two and a half times as frequent. This entry says where it goes and what its floor is, so that the next attempt begins in the right place.

The measured column is from a profile of three of 100 validators at 30,000 transactions a second, with seven heights a second. The floors are computed.

| Cores | Measured | Floor | How the floor is counted |
|---|---|---|---|
| A height's own work, two fifths of it in the twelve applications | 0.22 | 0.02 | 36 calls on local sockets and four syncs: about 3 ms, where it takes 33 |
| Go's scheduler, in the node | 0.13 | 0.015 | 5,000 wake-ups of 3 µs |
| The mesh's sockets and TLS | 0.12 | 0.045 | 2,500 messages each way, at what bare TCP takes |
| Clients' probes and reads | 0.08 | 0.01 | 100 calls a second of 100 µs |
| CometBFT's state machine | 0.07 | 0 | |
| The signatures of votes | 0.06 | 0.01 | 1,400 a second, checked in groups |
| A write to the batch log for each group of batches | 0.06 | 0.005 | One write for each sync |
| **The product** | **0.74** | **0.1** | |
| The tunnels between the test's machines | 0.3 to 0.5 | | They are no part of the product. |
| Not in the node's profile: the kernel's side of packets, and the applications' schedulers | about 0.35 | | This row is what remains. |

## The mesh is near its floor

Reading the mesh took 21% of the node, which made it the first suspect. But handlers run on the reader's goroutine. Six of those 21 points parse batches and five check votes.
`go test ./internal/mesh -run xxx -bench Message` sends a vote to 32 peers from an idle process. On a crowded machine, one message took 27 to 29 µs of CPU at both ends together, and 16 to 19 on bare TCP.
So a perfect mesh would save about 0.025 cores, and it was left alone. Only fewer packets can gain more: see [packets](packets.md).

## What has changed

Clients send a third of the probes in calm ([the client's last percent](client-records.md)). That is about 20 calls a second fewer for a node, or under 0.01 cores.

## Votes in the mesh, at twenty heights a second

One process was a validator among 100, and another played its 99 peers, on two cores each. All sent a message every 25 ms, at moments of their own, which is the worst case for wake-ups. The machine had a load of over 100,
so the counts are sound and the cores are rough. Each cell is one run, with messages of 200 bytes, and then of 2,500.

| The validator's | Cores | Context switches a second | Packets sent a second |
|---|---|---|---|
| Before | 0.252, 0.256 | 8,010, 7,590 | 7,540, 7,100 |
| With direct system calls alone (package `rawsock`) | 0.193, 0.222 | 4,180, 4,380 | 7,440, 6,810 |
| With [one connection for both directions](packets.md#one-connection-for-both-directions) alone | 0.208, 0.231 | 7,890, 8,220 | 4,030, 4,090 |
| With both | **0.183, 0.199** | 4,420, 4,200 | 4,020, 4,060 |

So the verdict above was wrong for short heights: bare TCP in Go is no floor, since it wakes the runtime's monitor thread as well. The floor of the packets is 3,960. Of what remains, a quarter is Go's scheduler and a fifth the kernel's sending, which on loopback includes the peer's receiving.
The applications' sockets were left alone. The monitor also preempts goroutines, and an application may have no timer that would wake it for that.

## The signatures of votes

Votes now wait in a tray until they would complete a quorum, or for 20 ms, and share one equation. A quorum's last vote so costs its group's check, and no wait. Late precommits are now checked too, since every voter checked them one by one anyway once a block recorded them, and on its way to a vote.
One inbox of 100 was pushed both votes of twenty heights, on a machine with a load of 400. These are ms of thread time a height, for 166 checks, in two runs.

| One by one | Together: the library | AVX2 | IFMA |
|---|---|---|---|
| 12.3, 11.1 | 8.9, 8.0 | 8.3, 6.9 | **4.7, 5.0** |

At twenty heights a second that is 0.23 cores before, and 0.10 after. The floor of 0.01 is far off: over half of what is left is the equation, whose fixed cost small groups do not spread, and a quarter is CometBFT's encoding of the signed bytes, which is made three times for each vote.
Under 16 validators the groups would be too small, so the tray is not used.

## The roll call

Every validator called the coming proposers at every height. At twenty heights a second, each of those would answer 2,000 calls a second among 100. One that answers is now called every 100 ms at most, which halves that. This is counted, and not measured.

## Processors that have no core

A node and its applications kept the processors that Go had given them at the start. They now follow the cores that they may use. With one core of four left, at 6,000 transactions a second, Go's scheduler took 0.034 and 0.043 cores in two runs before, and 0.024 and 0.025 after, of about 0.43 in all.
That is 3%. It does nothing for a machine whose host takes its time, since the cores are still there.

## What is worth trying, largest first

1. **Fewer calls for each height.** Each application is woken for its segment, its legs and its commit.
2. **Report results only when somebody needs them.** A height brings about 19 reports of 96 bytes from each validator, which at twenty heights a second is 3.8 MB a second each way: half of what 30,000 transactions take. A prevote says as much, unless work is left over or a copy is late.
3. **Encode a vote's signed bytes once,** for 0.015 cores.
4. **Write the batch log once for each sync,** from a buffer.
5. **Compute the coming proposers once.** `findListeners` asks the engine about each validator in turn, 20 to 40 times a second.

Votes still have no priority on the processor, nor on the wire beyond connections of their own.

## On 100 machines at 50 ms

One healthy node used 1.7 cores in calm, at 14.6 heights a second, and 1.0 with a third paused, at 4. So a height costs it about 65 ms, or somewhat less since it also had fewer peers, and 30,000 transactions a second about 0.76 cores.
**That is not halved, and a starved node that trails spent as much as a healthy one.** On the starved ones a sync took 15 to 20 ms in place of 1 to 3, and a call for the status 21 in place of 0.4: whatever sleeps waits for the host.

A profile of 24 validators on one machine puts the part that grows with the peers at: Go's scheduler 9%, sockets and TLS 8.5%, votes 7%, result reports 2.8%, batches 2.5%, and finding the coming proposers 1.5%. Only [fewer packets](packets.md#short-heights) touch the first two.

Sending a height's first prevote with the precommit below it would halve the votes' packets at best, and costs no time where the prevote is ready first. But the pace keeps blocks from queueing, so in calm it mostly is not. It was not built.
