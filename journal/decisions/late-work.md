# Reading work that waited

## The problem

A megablock may settle work that many earlier heights ordered. To serve or replay it, the node loaded each of those cuts whole, and held them all. One validator could so make a
megablock of 33 kB that took 11.5 s and 6.3 GB to read, on every node, for anyone who asked. An honest surge of bundles did the like: serving 1.2 MB allocated 363 MB, and followers fell behind for good.
A start read the same cuts twice, one at a time.

## Options

Each way reads what waited in 24 cuts of 30,000 transactions, from a warm disk on a busy machine. The benchmark, with the ways that lost, is in 0c0a5fa.

| Way | One bundle a cut | 200 bundles a cut | A segment of a twelfth | Stored for each late transaction |
|---|---|---|---|---|
| Whole cuts, one at a time | 360 ms | 340 ms | 330 ms | nothing |
| An index of the batches in a cut | 3 ms | 330 ms | 330 ms | nothing |
| An index of each transaction's bytes | 0.04 ms | 8 to 13 ms | 60 to 75 ms | about 12 bytes |
| **A copy** | 0.3 to 0.7 ms | 26 to 35 ms | 19 ms | 208 bytes, and 0.5 µs to write |

- **One cut at a time** bounds the memory, and leaves the seconds.
- **An index of batches** helps only against the attack as it was first made. Honest traffic puts some of every application in every batch, and an adversary can do so too.
- **An index of bytes** is as fast as a copy, and smaller. But its figures flatter it, since the prototype reads one open file. The batch log would need reads of parts of a record, with checksums of their own.
  On a cold disk it is a seek for each transaction, where a segment's copy is one. And a start would still depend on old batches.
- **A copy** needs one more kind of key. It also let us delete the mesh that a node ran, before its start, to fetch damaged batches of waiting work.

The copy could be made by the height that settles the work, or by the one that orders it.

| | When it is settled | **When it is ordered** |
|---|---|---|
| A backfilled height | Must load every cut that it draws on, which is the cost that we are removing | Needs only its own cut, which it has just fetched |
| A start | Still loads the cuts | Reads the copies |
| Bundles that expire unrun | Are not copied | Are copied |

So each height stores what it leaves waiting: one value for each segment, and one for each bundle, because a later height takes any few of those.

## What it costs

Nothing when nothing waits. A late transaction of 200 bytes takes about 490 on the disk in place of 280. **An application that is `singles_only` is always a height late, so all its
transactions are stored twice.** The copies count against the retention. Sparing work that waits for just one height would be a second path through every reader, and was left out.

## What failed

One bundle from each of 24 cuts first took 3 ms, a hundred times too long. Pebble adds a value to a block that is under nine tenths full, however large the value, so the bundle shared its
block with its height's record: 1 MB here, and up to 8. The cost of a cut had come back by another door, where no count of allocations showed it. A large value now starts a block of its own.

One iterator for all of a megablock's copies halved the time, to 3 µs a bundle. But a seek loads the next value of every table, which may again be a record, and with bounds to prevent that little of the gain was left.

## What is still bounded only by a cut

- A height's own cut is loaded whole if it settles anything from it.
- A snapshot or a backfill fetches every cut that left work waiting, since only a whole cut can be checked against a certificate. It holds eight full ones at most, but its time grows with their size.

At first, looking up a bundle that was ordered before a snapshot loaded its cut too. It now searches the copies.
