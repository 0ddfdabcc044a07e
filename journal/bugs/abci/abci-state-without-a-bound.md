# An ABCI application's state has no bound

**How it shows.** `max_growth` is applied by the kit. CometBFT's kvstore takes new keys until its disk is full. `TestTheStateOfAnABCIApplicationStaysWithinItsMaxGrowth` is expected to fail.

**Found by.** The record does not say who found it; it is what the fix for [the kit's applications](../kit/state-without-a-bound.md) left open.

**Why no fix is possible.** A rejection is a result, so it may depend only on what is the same on every validator: the transactions, and the replies that ABCI requires to be deterministic.
Those are the verdict of ProcessProposal, each result's code, data and gas, and the app hash. Now take two applications that accept everything and whose app hash is the chained hash of their transactions.
One keeps only that hash. The other keeps every transaction too. All those replies are equal, for any input. So a rule that ever stops the second stops the first at the same block, for good, although its state has 32 bytes.

**What was considered.**

| Measure | Why not |
|---|---|
| The bytes of the accepted transactions, or their gas | Deterministic, but it counts use and not growth. At the default, a bank would refuse everything after half a million transfers of 250 bytes between the same two accounts. |
| The size of its files, or its memory | It differs with compactions, pruning and restores, so validators would reject different transactions and dispute the block. |
| The size of its snapshots | They are optional, appear at different times on different nodes, and one that was restored lacks the earlier ones. |
| To stop the application locally at some size | It changes no result, but is the same outage as a full disk, only sooner. A quota on its directory does that already, and spares the node. |

Even with a true size, the adapter could not tell a transaction that adds a record from one that moves or deletes one, and cannot undo it afterwards. It would have to refuse all, which would freeze the money in a full state.
So the bound must be the application's own, as by fees or a deposit. The same holds for one on the bare protocol.
