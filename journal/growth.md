# Growth in a long run

## An application that stays away

History is pruned only up to where every application is durable, and never past work that still waits. So one application that
hangs stopped all pruning, and nothing said so. At 30,000 transactions a second the disk then fills by 25 GB an hour.

1. **Prune anyway, and let it import a snapshot.** That works if only this node's copy is away. But a bug hangs every copy, all
   validators would prune together, and the heights between its last durable one and the hang would then exist nowhere. A node cannot
   safely tell the two cases apart, and an ABCI application may have no snapshots at all.
2. **Keep only that application's share.** Batches mix all applications and are named by their hashes, so it would take a second
   store, with its own proofs for peers.
3. **Keep everything, and say so.** This is the choice: a full disk stops a node, and loses nothing. The node logs a warning, and
   `megablock_history_overdue_heights` raises a critical alert.
