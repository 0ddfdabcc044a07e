# Upgrades without a halt

**The problem.** Every upgrade so far began with "stop all nodes". A consortium of a hundred cannot do that, and a trial as one named it among its reasons not to sign.

**The vote was the obstacle.** `set format N` applied in a release that had the format, and was rejected in one that did not. So the first vote split a mixed network, and each new format added another way to order old heights, which a replay had to try in turn.

| Option | Why not |
|---|---|
| The command asks every node for its release first | It did, but any operator could send the vote without it, and a node could be rolled back in between. |
| Every release applies the vote, whatever the number | A slip of the council would stop the chain for good. |
| Each proposal names its builder's format, as miners signal | Only some validators propose in a while, and it would change the manifest. |
| Declarations in the charter | Each would hold up all other amendments for 64 heights. |
| **Declarations in a part of the head** | Chosen. A validator's node key sends one if the record is not its release's. The vote goes by that record alone, so all releases agree on it. |

A validator that has declared nothing counts as format 4, so this release sends nothing unless a later one was rolled back to it.
A release that lacks the format still applies the vote, and stops when it would keep the charter's link. That is 64 heights before any rule changes.

**Peers** agree on a version by ALPN, which the handshake had anyway. Messages are queued before a connection is chosen, so an encoding cannot depend on that connection's version. A new encoding is therefore a new topic, and the version only says whether to use it.

**Programs.** The node hashes what its child really runs, and only once the council has named a hash. We considered having the application report its own, which would also cover one that the operator runs. But every kit would have to do it, and every start would pay for it.
A node does not refuse another program: a mended build must be able to free an application that is stuck, before any vote.

## Measured

`go test ./e2e/upgrade -run RollsTo -v -threads 5 -rolling-rate RATE` has four validators and their one client on 24 cores of a busy machine, with heights of 125 ms. Three nodes are restarted with the later build, one goes back and forward again, and the council passes the format.
Every payment is between the same two accounts. There is one run of each rate.

| Offered a second | Settled, the drain included | Longest gap between receipts, ms | p99 while rolling, going back and passing the format, ms | Failed |
|---|---|---|---|---|
| 60,000 | 57,000 | 258 | 453, 275, 239 | 0 |
| 75,000 | 47,000 | 304 | 3,871, 3,109, 1,750 | 0 |
| 100,000 | 64,000 | 375 | 4,220, 8,797, 23,919 | 0 |

So this setting peaks near 60,000 a second, and neither there nor beyond it did receipts pause for half a second. We did not find what limits it.
Six earlier runs on 32 quiet cores, at 50,000 a second or less, had a longest gap of 173 ms.

## At the peak

We had suspected the test's single client. But it was the busy machine: unchanged, with `-threads 6` on 32 EPYC cores of its own, the test settles as much as [`trial` does at its peak](../runs/peak-signers-and-first-version.md#the-peak).
The first three runs were of c8097a9a, and the others of 17de5453. Every run is here. All passed, and no payment failed.

| Offered a second | Settled | Longest gap, ms | p99 while rolling, going back and passing the format, ms | Slowest, ms | Seconds that cores waited for the host |
|---|---|---|---|---|---|
| 100,000 | 98,611 | 206 | 937, 280, 194 | 970 | 18 |
| 140,000 | 137,581 | 229 | 832, 397, 208 | 864 | 0 |
| 170,000 | 166,125 | 252 | 1,786, 1,614, 222 | 2,073 | 0 |
| 200,000 | 190,279 | **934** | 2,887, 8,741, 10,983 | **112,232** | 20 |
| 240,000 | 208,627 | 212 | 3,534, 4,384, 8,763 | 21,751 | 1 |
| 200,000 | 193,768 | 152 | 1,601, 963, 260 | 3,626 | 21, with the next |
| 220,000 | 200,942 | 211 | 1,269, 1,851, 2,641 | 8,861 | |

In the fourth run the last stage took two minutes, where it usually takes 10 to 15 s. It ends once every node is ready, so probably one that had fallen behind had no time to spare for catching up. Its logs were not kept.
