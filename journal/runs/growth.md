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

The heights that are empty for it [are now cut out](../bugs/history/history-grows-in-an-outage.md), and of those whose work waits only the cuts are kept. What follows is from before that.

## Pruning while work waits

That choice lost nearly all receipts. Pruning kept the share `bound/size` of the volume above the base, but the size was of all above the floor. Waiting work holds the floor, so a pruning freed nothing,
and two seconds later took the same share of what was left. With a retention that covered 467 heights, 138 were left after the repair, and four real validators all lost the same ones.

| Way | |
|---|---|
| Move the base only when that frees something | With two outages that overlap, the base must pass the first to free it, and the second is again not measured. |
| Keep only the heights whose work waits | It would stop the growth while an application hangs, though not while it is down. But the batch log frees whole files, and peers ask for those cuts in a snapshot, so they would have to be written again. Not built. |
| **Measure all that is on the disk** | Chosen. The heights between the floor and the base count as what they are. |

The price is that the disk goes on growing after the repair, until the retention has passed the height that settled the waiting work.

The first version had a fault of its own, which a test of a full disk found. The window below the base now counted as spared, so a burst that lay in it was never freed. The old, wrong
repetition had hidden that. A base is now chosen by what would stay with it, its window included. The simulation then found the same blind spot in a snapshot, which brings the cuts whose work waits: they had no
size on record, so a backfill stopped early and pruning took the rest. They are now measured too. One error remains: the lanes log a batch for some 80 s of heights beyond its own, so a bound of
less than a few minutes of traffic keeps fewer heights than it has room for.

## A disk that is full

Validators with equal disks fill together, and a lower retention did not help: a start writes, and nothing is pruned before a new height is applied. A reserve file would cost every test network its size for each
node, and pruning at the start would need every application's durable height first. So a node stops by itself, while it still has 1 GiB or half of what it started with. If another program takes the rest, the operator must free that.
The shipped unit restarts a node after 2 s, and each restart halved that room: three took it from 150 MiB to 28. So the node notes what it left, and refuses to start until there is more or the retention has changed.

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

A third run took 40 minutes: four validators of twelve applications, 3,000 transactions a second, 200,000 accounts, and a retention of 256 MiB. Two nodes and all applications were sampled every two minutes, from the 4th to the 38th.

| | First sample | Range | Last |
|---|---|---|---|
| A node's live heap | 117 MB | 114 to 137 | 123 and 121 |
| Its goroutines | 225 and 229 | 225 to 245 | 229 and 245 |
| Its open files | 108 and 106 | 106 to 118 | 118 and 116 |
| One validator's applications, resident | 452 MiB | 480 by the 22nd minute | 487 |

The node's heap profiles differed only in batches and buffers on their way. The applications' states kept their sizes, and their memory rose in steps, four fifths of it in the first half.
In the three whose mappings we compared, the trie's arena did not grow by a page from the 25th minute to the 40th. An arena never shrinks, and it holds the heights of the last 30 s, so it keeps the size of the worst half minute so far.
That is the likeliest cause of the 0.2 GiB too, and it has a bound. It is still not reproduced at the full rate.

To look further ahead, the kit's store ran alone in fake time for 700,000 heights, which is a day, with 5,000 keys, values of changing size and a rival version at every fifth height. Its live heap stayed between 3.2 and 4.4 MB, and its arena
went from 2.2 MB to 2.3. Resident memory rose from 16 MB to 21. Two things in Go's runtime rose steadily: the table of the heap profiler by 2 MB, and other metadata by 1 MB. In a node that table grew by 1.5 MB in the 34 minutes, at first four times as fast as at the end.
It has an entry for each stack and size that it samples. Nothing else that grows was found, and nothing was changed.
