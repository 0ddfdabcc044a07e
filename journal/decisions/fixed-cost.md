# What a validator costs before its first transaction

**Problem.** Among 100, a validator of ee4f8228 used about 1.5 cores that did not grow with the rate. A machine that loses most of its time to other tenants has little more, so it falls behind.
The goal was to halve that. **It has not been halved.** This entry says where it goes and what its floor is, so that the next attempt begins in the right place.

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

## Processors that have no core

A node and its applications kept the processors that Go had given them at the start. They now follow the cores that they may use. With one core of four left, at 6,000 transactions a second, Go's scheduler took 0.034 and 0.043 cores in two runs before, and 0.024 and 0.025 after, of about 0.43 in all.
That is 3%. It does nothing for a machine whose host takes its time, since the cores are still there.

## What is worth trying, largest first

1. **Fewer calls for each height.** Each application is woken for its segment, its legs and its commit. The commit could ride on the next segment's call unless a read waits for it. Shorter heights multiply all of this row.
2. **Check votes in groups,** with the vector verifier, and only until there is a quorum.
3. **Write the batch log once for each sync,** from a buffer.
4. **Compute the coming proposers once.** `findListeners` asks the engine about each validator in turn, 20 to 40 times a second. Among 16 validators at 600 transactions a second it was 3% of a validator.
   Half of those questions were about the 16 spare slots, which are now skipped.
