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

## Memory that crept

Over 33 minutes at 30,000 transactions a second, a validator with its applications had grown by 0.2 GiB. That would be 21 kB a height, or under 4 bytes
a transaction. Two runs of four validators looked for each, with a heap profile every minute and a retention small enough to prune. The figures
are from the fifth minute, when the caches are full, to the last.

| Run | In between | The node's live heap | Its resident memory | Its twelve applications |
|---|---|---|---|---|
| 50 ms blocks, 500 tx/s, 10,000 accounts | 10,800 heights | 147 to 155 MB | 520 to 532 MB | 759 to 766 MiB |
| 250 ms blocks, 4,800 tx/s, 100,000 accounts | 6.3 million transactions | 148 to 146 MB | 535 to 522 MB | 955 to 964 MiB |

The suspected rates would have added 220 MB to the first and 23 MB to the second. The node's figures move by as much from one minute to the next as they did
over a run, and its goroutines and metrics stayed as many. So **the node does not grow with heights or transactions**, as far as these runs can tell. The applications
did grow, by under a MiB each on average, whether busy or nearly idle. Why was not found, and the 0.2 GiB was not reproduced: that takes the full rate, with a million accounts, and each process watched apart.
