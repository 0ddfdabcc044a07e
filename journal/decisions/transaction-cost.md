# What a transaction costs, after the vector verifier

## The problem

A validator that is fed by peers should take 0.55 of `ee4f8228`'s CPU with IFMA, and 0.7 with AVX2. **That is missed:** it takes 0.68 to 0.71 with IFMA. The goal for one gateway, 250,000 a second through one validator, is met on twelve cores with four clients. Both figures are with heights of 125 ms. With heights of 50 ms, such a validator took 1.1 to 1.3 times `ee4f8228`'s CPU with AVX2, and [later as much as it](../runs/busy-days-and-overload.md#against-ee4f8228).
[The runs](../runs/overload-and-one-gateway.md) have the figures of whole networks. This entry says where the time goes, and what each change gained.

## The roofline

These are µs a transaction, from `perf` on two validators of one core each, with 12,000 a second in heights of a second. The machine was an Intel Xeon with IFMA, whose cores were shared with others (yardstick 105), so all is about twice as slow as on a quiet one.
The floors count hashes, bytes and misses of the cache on a quiet machine, and are rough. `ee4f8228` took 46.1 in the same setting.

| Row, without clients | Measured | Floor | Why it stays above twice that |
|---|---|---|---|
| Signatures | 4.7, and about 3.3 since it asks for hints | 0.8 | The floor is of Zen 5, which runs IFMA twice as fast. About half of the additions are for the senders' keys, whose scalars are twice as long. |
| Mesh, parsing, the batch log | 2.5 | 0.5 | Each byte is decrypted, hashed for its ID and again for its batch, and written. The two hashes are in the format. |
| Ordering, bundles, applying | 1.9 | 0.3 | Each transaction looks up its payer's row and its ID, and each lookup misses the cache. |
| Calls, and the results' tree | 1.5 | 0.3 | A result takes two hashes, and five if it has outputs. The format fixes that. |
| Histories' index, history | 1.1 | 0.4 | Each transaction is posted under its accounts and its application. |
| Execution | 4.1 | 1.0 | Each leg finds, decodes and encodes its records. Bundles' legs take over a quarter, since the proposer runs them twice. |
| Seals and commits | 3.9 | 1.0 | Half is SHA-256, of which an inner node takes two blocks. The rest is walking a tree that is far larger than the cache. |
| Saves, the log of past heights | 2.6 | 0.3 | Much is a save's own files and syncs. `BenchmarkFlood`, at 120,000 a second, has 1.4. |
| The collector | 1.1 | 0.1 | No place allocates for more than 0.1. |
| Reads, and the checker's stream of megablocks | 2.7 | 0 | These are the trial's own. |
| Go's scheduler, votes, the rest | 5.1 | 0 | Most is the same at any rate, and is spread over few transactions here. |
| **All** | **31.2** | **4.7** | |

Outside signatures, hashing and the kernel, no function has 2% of it. So what is left takes changes of the format, such as an inner node of one block, or many small savings.

An entry validator takes about 11 more: 1.5 for square roots and smaller groups, 2.5 for its tables before the change below, 3 for receiving, 2 for receipts, 1 for the door and 1 for its batches.

## Each change by itself

They ran on the same crowded machine, so compare figures only within a row.

| Change | Before | After | Measured by |
|---|---|---|---|
| Hints are asked for wherever a square root takes over 0.4 µs, also with IFMA | 1.07, 0.99, 1.03 | 0.33, 0.28, 0.35 | Decoding one point. A signature has about 1.6. |
| Receipts leave out the steps that they share | | under a third of the bytes | `TestReceiptsThatShareTheirPathsComeOutWhole` |
| Our own batch is not hashed again for its IDs | 0.73 | 0.49 | Profiles of `NewBatch` |
| Tables that prefetch, for watches and for what is in flight | 0.80, 0.99, 1.01 | 0.41, 0.40, 0.35 | `BenchmarkLife`, for each table. Only the entry validator has them. |
| The lanes' index on the same table, which deleted its own | 0.07, 0.07, 0.08 | 0.14, 0.14, 0.14 | `BenchmarkIndex`. That **loses** a third of a percent of a validator, and was accepted for having one table. |
| Groups three times as large, with AVX2 | 11.1, 10.9 | 9.1, 9.7 | `BenchmarkOneOf100` at 100,000 a second. The wait from a cut to its check went from 16 and 11 ms to 29 and 21. |
| The same with IFMA | 5.0, 5.3 | 5.3, 5.8 | The same, so IFMA keeps the small groups. |

Since large groups lengthen a vote's wait, a node takes them only while over half of its cores are busy.

Three changes shorten the longest stage of one stream, save no CPU, and were not measured alone: the node screens one group while it checks the signatures of the last, the door has a lock of its own, and the Go client verifies receipts on one goroutine and ends their flights on another.

Lapses used to leave one by one, each with a signature. In a client whose transactions were expiring, checking those took 3.9 of its reader's 6.4 s. They now wait up to 100 ms for company.

## Rows, watches and the page cache

Once rows were in a Merkle tree, they were the largest row that no plan had: 17% of a node in `ceiling.json`, whose busiest senders pay from rows, and 24% in `retail.json`. Nearly every step down the tree missed the cache.

| Change | Before | After | Measured by |
|---|---|---|---|
| 32 ways down the tree are walked together, with prefetches | 2.1, 2.0 | 0.74, 0.78 | `BenchmarkTree`, a find among a million rows. Both include the benchmark's own hash. |
| A change prefetches its ways, and hashes a level at a time, two sums at once | 7.2, 7.2 | 5.2, 4.9 | The same, for each changed row of 60,000. Among a million it went from 9.6 to 8.3. |
| A height's watched accounts are in a map, where sorted hashes needed a second look at each transaction | 18.3, 16.8, 16.1 ms | 10.9, 11.6, 13.1 ms | `BenchmarkWatch` with every account watched. With a tenth it gained nothing. |
| Old files of the batch log leave the page cache | 2.6 ns a byte | not measured | Writes on 100 fresh virtual machines, where they took 4.4% of a node. On one whose memory had been used before they took 0.45 with or without the change. |

With 100,000 payees watched and every payment theirs, a validator of three cores on the crowded machine took 69.7 and 71.3 µs at 20,000 a second, against 64.3 and 64.0 with no watcher. That is 8 and 11%, of which all is the node's, so the goal of under 10% is not safely met.

Pebble's flushes and compactions took 9% of a node on those machines, mostly for the same first touch, and 3% on a used one. In a model of history's keys, splitting its tables at the newest height lowered the bytes that it compacted from 0.50 to 0.32 of those written, and the CPU by under 2%, so that was not kept.
Flat files for results, and an index of recent receipts in memory, are still not built. The second would mostly have served clients' copies, whose lookups took a quarter of a node in one overload, and those are no longer sent.

## The wait for a batch

| Change | Longest wait, before and after | Cost |
|---|---|---|
| Streams admit on a beat of 4 ms, and of 12 only while over half of the cores are busy | 12 and 4 ms, by construction | Smaller groups and, among few validators, more batches, where there is CPU to spare. Not measured alone. |
| Among 100, a lane with more than a vote can carry leaves every 25 ms while heights are quick | 50 and 25 ms, in `TestBatchesShareThePacketsOfVotes` | Twice the writes, of over 10 KB each. With packets of 1,500 bytes their number hardly changes. |

A small lane still waits for the next vote. Sending it sooner to the proposer alone would only move the wait to the voters.

## What did not help, or was not built

- **Hashing a batch's IDs side by side.** A signed transaction takes three blocks, and the queue takes two. By calculation it would save 0.1.
- **Parsing submissions where they lie in their message.** One admitted transaction would then keep a megabyte alive, so a sender could hold thousands of times what it is charged for.
- **Counting other lanes' old batches in the door's queue.** We guessed that a long queue makes all lanes seem stuck, so that each door admits a whole queue. In fake time it changed nothing, since heights lengthen before five of them pass.
- **A higher bound on one lane's part of a cut.** Among four validators a gateway beside any other traffic gets half of the speed. Its own validator is full by then, unless it is the largest.
