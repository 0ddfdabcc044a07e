# Finding a receipt by its ID

## The problem

A client that hears nothing asks what became of its transaction. If the answer is *unknown* and the expiry has
passed, it signs anew, so a wrong *unknown* pays twice. The answer must also be cheap. The whole validator has about
40 µs for a transaction, a replay must run at 400,000 a second, and the project's earlier research put one sorted
Pebble write at 2.2 µs.

## Options

`BenchmarkWrite`: 120 heights of 30,000 transactions, three expiries in each, a sync after every height. CPU is the
whole process's, with flushes and compactions. One run, on a shared and very busy machine.

| Index | CPU a transaction | Disk a transaction |
|---|---|---|
| A Pebble key for each ID | 1,607 ns | 45 B |
| **Packed entries, keyed by expiry, shard and height** | **65 ns** | **8.6 B** |
| None: search the records of a window of heights | 0 | 0 |

The first row is that design at its best, since our IDs begin with their expiry and so arrive nearly sorted. The last
was not built: each lookup of an old or unknown ID would read 60 records of 1 MB, and anyone may ask.

The packed index works because an ID carries its expiry, and a cut has few different ones. A height writes 16 values
for each. An entry is 4 bytes of the hash and a place; the whole ID is compared at that place, so a forged collision
costs a read and changes no answer. A sender who spreads expiries over the whole window can push the cost towards the
first row, and no further.

With the records and the results, history costs 411 ns and 74 B a transaction. `BenchmarkLookup`, on that data, in
which twelve applications have equal shares:

| Lookup | Time |
|---|---|
| Unknown | 25 µs |
| Recent, with its proof | 32 µs |
| Any of the 120 heights, without proof | 192 µs |
| The same with proof, which hashes the sub-block again | 655 µs |

Storing the Merkle trees would spare the last difference, and nearly double the disk. They are cached instead.

## Why at ordering, not at settling

An index of results would call a transaction *unknown* while it waits behind a slow application, past its expiry.
So entries are written when a cut orders it. A single keeps its position in its segment, so one small key later
settles a whole segment. Only bundles get a second entry.

*Unknown* is given only for expiries at or above the store's base. A snapshot brings the window's records and indexes
them, so that this holds from its first moment. `TestLookupAgreesWithAMap` draws slow applications, resends, pruning
and a snapshot, and compares every answer with a map.

## Keys and pruning

Every key starts with a height, the index's with the expiry. Tables of different ages do not overlap, so bytes are
written 3.0 times, the log included, and pruning is one `Excise` that drops whole files.

At 4,900 transactions a second with a retention of 320 MiB, six samples 30 s apart lay between 308 and 348 MiB. The
batch log frees 64 MiB at a time, so the bound is kept only that closely. It also yields to two windows of heights:
one that is served, and one that the state at its start needs. That is about 1 GB at 30,000 a second.

## What went wrong

- **Pebble did not survive a power loss at every write.** It creates a manifest and the marker that names it, and syncs
  the directory only after both. With half of the unsynced data lost, the store would not open. `internal/base/pebblefs`
  syncs in between.
- **We thought that skipped results could simply read as pruned.** Applications are imported some heights after the
  node's own state. A run on real machines caught a validator that said it kept heights from 1383 and answered
  *pruned* for 1391 to 1396. Such results are now pending while peers are asked for them, and if none has them the
  oldest height moves, until a [backfill](backfill.md) finds them.
