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
