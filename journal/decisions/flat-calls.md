# One flat form for a segment and its results

**The problem.** A profile of `BenchmarkBuild` showed about 1 µs a transaction in the calls to the applications, all of it on a height's serial path. The hand-written protobuf codec was not slow.
The cost was the structures: each single became an `Item` with a `Leg`, and then a `Result`, in both processes. That is some 600 bytes with pointers, to allocate, clear and scan.

**The options.**

| Option | Finding |
|---|---|
| Shared memory | In a prototype it saved 0.015 µs an item beyond a flat message. The socket is not the cost. |
| A segment in pieces, so that coding overlaps with execution | It gained nothing by itself on eight cores, and needs streams with bounds and timeouts of their own. |
| A flat form only on direct connections | It would have been a third, private protocol. As a field of the same message it also serves gRPC, and applications in other languages. |
| **A field of bytes for the singles, and two for their results** | Chosen. An application asks for it in `Info`, and all others get items as before. |

The results are two columns because nearly all of the ledger's singles have nothing to say but their effects. Those have a fixed place, so several threads can write them, which [postings](postings.md) need.
The kit turns 32 singles at a time into items, in memory that it uses again. So there is one way to run a leg.

Bundles' legs still travel as items, and the node still makes a `format.Result` of each single for its history.

## What each step gains

A quiet AMD EPYC machine ran each program three times, in turn, with cuts of 30,000 from steady.json. Each row adds one change to the row above, and has the last root of the second. Times are µs a transaction.
`BenchmarkBuild` had 8 cores. `BenchmarkFlood` had 16, and checked signatures without the vector verifier.

| | Build: segments | Build: all | Build: applications' CPU | Flood: thousands a second | Flood: applications' CPU |
|---|---|---|---|---|---|
| Escrow, auction and invoices under rules 3 | 1.94, 1.59, 1.52 | 3.41, 2.67, 2.60 | 14.5, 9.6, 9.9 | 246, 320, 339 | 14.0, 11.0, 10.4 |
| [Serial numbers](serial-numbers.md) | 1.49, 1.31, 1.59 | 2.67, 2.34, 2.75 | 8.8, 8.2, 9.0 | 356, 318, 323 | 9.2, 10.0, 9.9 |
| The flat form | 1.30, 1.18, 1.34 | 2.35, 2.16, 2.36 | 8.1, 7.6, 8.1 | 366, 363, 324 | 9.0, 9.1, 10.4 |
| [Postings](postings.md) | 0.98, 1.11, 1.07 | 1.97, 2.17, 2.12 | 7.8, 8.3, 8.4 | 403, 396, 360 | 9.4, 9.2, 10.0 |
| *Not kept:* tables of IDs | 1.03, 1.03, 1.07 | 2.08, 2.02, 2.10 | 8.1, 8.3, 8.2 | 376, 358, 345 | 9.3, 9.7, 10.0 |
| *Not kept:* numbers without a loop | 0.95, 1.04, 1.11 | 1.95, 2.06, 2.23 | 7.7, 8.6, 8.7 | 373, 392, 366 | 9.3, 9.2, 9.8 |
| *Not kept:* the last, with 8 threads for an application | 1.01, 1.11, 1.12 | 2.08, 2.21, 2.21 | 8.2, 8.8, 9.0 | 395, 392, 356 | 9.5, 9.2, 10.0 |
| *Not kept:* the last but one, with saves at 512 MiB | 0.98, 1.03, 0.98 | 2.00, 2.05, 1.95 | 8.0, 8.3, 7.7 | 395, 368, 376 | 8.3, 9.1, 9.1 |

The very first run of each benchmark was slow in every stage, so the machine was probably still settling. Like runs differ by a tenth, which hides any gain under 0.3 µs of CPU.

## What did not help

- **Tables of IDs in place of maps** ([the patch](flat-calls-id-tables.patch)). Ordering and applying each put every ID into a Go map on one goroutine, and we expected 0.15 µs from asking for the slots ahead.
  Ordering stayed at 0.22, and applying went from 0.29 to 0.25. The flood was slower in all three runs, perhaps since each height then touches some megabytes of fresh memory.
- **Writing a record's numbers without a loop.** The profile has 0.24 µs there, and no run showed a gain. It was taken [later](cost-of-a-height.md), when the exchange's segment had become the longest.
- **More threads for an application.** Eight gained nothing over four, probably since the exchange's segment is now as long as the ledger's.
- **Later saves** gain about 0.6 µs under a flood. But a save holds its writes in memory, so the ledger could take 2 GiB beyond its `state_memory_mib`. A cheaper save is the better cure.
