# Old proofs from a log of changed leaves

**The problem.** A validator called a balance of 40 s ago pruned, since every readable height was a tree in memory. An archive stores every node, at 47 times the CPU of a plain save.
A returning node, and a follower of some applications, also need the net writes between two heights.

## The design

Each save adds a **segment** to the state's own database, in the same atomic ingestion as the state. So the log needs no recovery of its own.

- A record says what a key held **before** a height changed it. The value at any height is then in the key's first record from there on, or else in the saved tree, which stays in memory. New values are not logged.
- Records lie in 4,096 buckets, by the first 12 bits of the path. The old hash of each changed bucket, and of each group of 64, is a record too.
  A proof applies one bucket's old values to the saved tree, and hashes 64 summaries twice. Each level is checked against the height's root, so damage gives an error and no wrong value.
- Each key's first record in a segment lies apart from its later ones, and a read of an earlier height takes only those. A hot key costs it one record a save.
- Beyond 256 segments, every 128 get a merged **shortcut**, so a read of yesterday visits about 400 cells of a bucket, not 17,000.
- The reach counts heights, so no clock deletes anything. Its bytes are bounded too, since a short transaction can rewrite a large value.
- `Store.Writes` gives the net writes between any two logged heights, in 64 pages. No protocol call uses it yet.

The log replaces the undos of the last 30 s, which held the same keys and values and went through compactions. A first start converts them.

## Measurements

`trial run workloads/steady.json --validators 4 --cores 4 --shorten 35`, at 30,000 transactions a second on a quiet machine of 32 cores, alternately. These runs are too short to prune, and read only recent heights.

| | p99, ms | CPU, µs a transaction | Peak MiB |
|---|---|---|---|
| Before | 456, 458, 456 | 68.4, 68.2, 67.3 | 3,238 to 3,249 |
| With the log | 462, 464, 456 | 72.8, 72.8, 69.2 | 3,267 to 3,280 |

`BenchmarkPastProof` has a million keys and 27,000 skewed writes a second. On a busy machine ten minutes took 839 MB, and a proof that far back 7.8 ms with its verification.
Of each height of 6,750 writes, finding the old hashes took 1 ms in the commit, and the log 3.7 ms of CPU in the save.

`workloads/past.json` reads ten minutes back under full load. The model would need gigabytes to keep all writes for so long. So such a read repeats one that the model judged when it was new, and must get the same answer.

## What lost, and what is left

- **Finding the old hashes in the save** takes them off the commit, but holds every unsaved tree: a test's memory grew from 7.6 to 69 MB.
- **Files of its own** were not built. They need an order of writes, checksums and an index, which the database has.
- A replay commits every 64th height, so the heights between have no proofs on that node. A snapshot empties the log.
- [State on disk](pages.md) turned out to need no new values in the log.
- Daily marks are not built. They need the node to keep those heights' certificates, and to tell the application which they are.
