# The batch log

## The problem

A validator syncs a proposal's data before it votes, and later finds it by digest alone. At 100 validators that is
2,000 batches a second of about 4 KB, so 50 GB holds 12 million entries. A restart must not read them, and memory
must not hold their index.

## Options

| Option | For | Against |
|---|---|---|
| Everything in Pebble | Least code | Compaction rewrites data that never changes. The project's earlier research had 2.3 MB cost 87 ms of CPU as small keys in Pebble, and 3.6 ms appended to a file. |
| Files, with a map in memory | Fastest reads | Over 500 MB for 50 GB, by arithmetic. |
| Files, with the index in Pebble | One lookup at any size | Two stores to keep in step through crashes and pruning. |
| **Files, each with its own index** | Pruning deletes two files; an index can be rebuilt from its data | A miss asks every file's filter. |

Only the last was built. Of each index, a Bloom filter and every 64th digest stay in memory: 2.5 bytes an entry.

`BenchmarkLog`, one run, with the indexes of 100 full files (1.6 million entries, as 6.7 GB would have), empty
bodies and a warm page cache:

| Open | Allocated by open | Get, in order | Get, at random | Miss |
|---|---|---|---|---|
| 4.9 ms | 5.1 MB | 18 µs | 25 µs | 4.9 µs |

Opening and misses grow in proportion, which would make 37 ms and 38 MB at 50 GB. That size was not run. A real
restart also scans the newest file, of up to 64 MB. Recent batches never come from here: the lanes keep them decoded.

## Pruning

The height at which a batch was written says nothing certain about the height that orders it. So each entry states
the last height that may need it, and a file goes when all of its entries' have passed. The lanes write with enough
slack that an ordinary batch is written once. If a proposal names an older one, they write it again before the vote.

## Damage

Stopping at the first bad record would let one flipped bit lose the synced records after it, so recovery searches on
for the next sound header. That opens a hole: a client could plant a whole record inside a transaction, and after a
torn write it would be found, and count as verified. Checksums therefore start from a random salt for each file.

After a failed sync the log refuses every write. A test fails each write and sync in turn, ignores the error, cuts
the power, and checks that nothing is lost that a later sync had vouched for.
