# The kit's store

## The problem

Every validator computes each application's root before it votes, so executing and sealing lie on the path of every
receipt. Four cores at 30,000 transactions a second allow 133 µs each for everything. The store must also hold
thousands of throwaway versions a height, prove reads 60 heights back, and come back whole from a power loss.

The project's earlier research measured a root after 40,000 uniform writes to 1,000,000 keys:

| | CPU ms | Bytes a key |
|---|---|---|
| IAVL, with 781,000 or 3,000,000 nodes cached | 11,100 or 5,350 | 390 or 1,270 |
| Avalanche's merkledb | 3,070 | 880 |
| A trie in slabs of memory | 122 | 180 |

Both libraries keep their nodes in a database, and cost most or all of the budget. So the tree lives in memory, and the
disk holds only keys and values. The limit is that a state must fit in memory.

It draws on the sparse and Jellyfish Merkle trees (hashed keys, so the shape has no history and nothing to rebalance),
on merkledb's views (writes are an overlay until somebody wants a root), and on ZFS (how to free what snapshots share).
The Cosmos SDK's corrupted nodes, after interrupted commits, are why there is only ever one atomic write.

## What it costs

The benchmarks of `appkit/internal/store`, with four threads, keys of 41 bytes and values of 24. The machine's 32 cores
carried a load of 35 to 44 throughout, so wall times are high. A height is 40,000 uniform reads and writes.

| ms a height: wall / CPU | Execute | Seal | Commit | Save, in the background | Bytes a key |
|---|---|---|---|---|---|
| 1,000,000 keys, no past heights (3 runs) | 26–30 / 26–28 | 37–46 / 94–96 | 3 / 3 | 23–28 / 25–27 | 222 |
| The same, keeping 64 (1 run) | 32 / 35 | 52 / 116 | 2 / 2 | 30 / 31 | 1,245 |
| 10,000,000 keys, keeping 64 (1 run) | 34 / 45 | 65 / 199 | 2 / 3 | 32 / 43 | 340 |
| 1,000,000 keys, archive (5 heights) | 36 / 67 | 69 / 178 | 1 / 2 | 639 / 1,468 | 265 |

| Seconds, wall | Genesis | Restart | Export | Import |
|---|---|---|---|---|
| 1,000,000 keys | 1.7 | 0.8 | 0.1 | 3.6 |
| 10,000,000 keys | 18 | 10 | 1.2 | 35 |

A proof takes 14 µs and 1,100 bytes. A pass of 8 writes in a chain of 5,000 takes 20 µs. A replay that seals every 32nd
height makes 600,000 writes a second. An idle application has 8 MB of memory of its own.

The past is dear: 16 MB for each height of 40,000 writes, because old inner nodes are kept for their hashes. Keeping only
undo records would take a sixth of that, by arithmetic, but would let any client order seconds of hashing with one old read.

## Hashing

Hashing is not the largest cost. The first version sealed in 160 ms of CPU, of which a profile gave 40 to SHA-256's
rounds; most of the rest was cache misses, which are very slow on this machine. That version tried to overlap them with
plain loads and stores, since Go has no prefetch. The stores that were to warm reused nodes became the second hottest
line. Seven instructions of assembly for a real prefetch, and layers without pointers, brought it to 130 ms under a heavier
load and 95 in the table's runs. Vector hashing reached 52 ms in the earlier research, but wants inputs of exactly 64 bytes,
which leaves no room to tell a leaf from an inner node. [kit-speed.md](kit-speed.md) has a later way round that.

A wrong guess: a leaf first hashed its value directly, to save a compression. Reading the ICS-23 verifier showed that it
accepts any leaf prefix that *begins* as the specification says. With a value of free length, 32 bytes inside a value could
then pass for the hash of a key. Values are now hashed first, which fixes the length.

ICS-23 proves absence by a neighbour, so it cannot prove anything of an empty tree. Every state holds one anchor key,
which is simpler than a special case in every client.

## Reading

A walk down the trie is about ten dependent misses, so execution does not use it. A hash table finds a key's committed
leaf in two, and versions are layers of writes above that. A draft pins nothing: it reads whatever is committed, its
layers hide whatever changed since it began, and if another branch won meanwhile it is refused at the end.

Layers of like size merge, so 5,000 chained passes read through at most 16. They were first Go maps, with which a
replay made 309,000 writes a second: each layer was a miss of its own, and the collector scanned them all.

## Freeing

| Option | Why it lost |
|---|---|
| Go's collector | It would mark 20 million nodes for 10 million keys, and let garbage grow in proportion. |
| A count in each node | An atomic write to every sibling on every copied path. |
| Free by age | One height held for a slow export would keep everything written since. |
| **Lists of dropped nodes, as in ZFS** | Chosen. A held height keeps only its own nodes. |

None of the losers was built. The price is memory outside the heap, where the race detector is blind. So a property test
checks after every step that the units in use are exactly those that the held trees reach.

## Saving

The earlier research had Pebble spend 87 ms on a sorted batch of 40,000 writes. Ours are gathered for about five
seconds and sorted already, and nothing reads them until a restart. So they are written as tables and ingested, with
the height and root among them, and Pebble's log and memtable go unused. A plain log of writes is cheaper still (3.6 ms), but needs
a compaction of our own. A restart rebuilds the trie in key order and refuses a wrong root.

The test crashes before every write, with 0 to 100% of unsynced data surviving. It fails without the guard in
`internal/base/pebblefs`, which history's test found the need for; with fewer samples of the surviving data, ours had missed it.

Three things were found only by running whole networks:

- We saved one height and thought it enough. When all validators restarted, no node could answer at heights that all had
  served a moment before. Each save now carries undo records for the recent heights, which sealing writes while the old
  leaf is in the cache. They become trees again only when somebody reads one.
- An idle application used 3.8 ms of CPU a second, which matters with 1,200 on a machine. Pebble's compaction scheduler
  polls ten times a second. Without that it uses 1.3 ms.
- The first save came 2.5 to 7.5 s after a start. In `workloads/audit/flicker.json` all power fails every 5 s, so on a slow machine no application ever saved, and each start had more to replay.
  One run went 20 s without a receipt while heights committed. On four cores a ledger started from the same height in all seven lives. The first save now comes 32 times sooner, and the time doubles with each.
  Each life then began higher than the last, and that phase settled 848 transactions a second where it had settled 464. That is one run each, of the phases `warmup` and `everybody`.

An archive stores every node under its hash. That is simple, and survives imports and restarts, but at 40,000 writes a
second it needs one and a half cores. Keying nodes by height, as Jellyfish does, would make its writes sequential.

## Snapshots

A chunk must verify alone, including its index and the number of chunks, or one lying peer could leave an import
waiting for a chunk that does not exist.

| Option | Why it lost |
|---|---|
| A list of chunk hashes, as in CometBFT | The list is not under the certified root, so a lie shows only at the end. |
| Chunk *i* is the keys with prefix *i* | A thousand hashes buy a key in any chunk of a thousand, so a user could swell one past any limit. |
| Subtrees of bounded size, listed in chunk 0 | A liar can list another true cut of the same tree, which no honest peer will match. |
| **Inner nodes commit to their chunk counts** | Chosen. The eight bytes fit in the block that SHA-256 pads anyway. |
