# The speed of a replay

## The problem

Two hours in ten minutes means 390,000 transactions a second: about 10 µs each on 4 cores, for the node and its twelve
applications together. `BenchmarkCatchUp` showed 660,000, but runs no application. **The goal is met on a quiet machine, with nothing to spare, and missed on a busy one.**

`BenchmarkReplay`, in `cmd/trial/internal/replay`, runs them all as processes, through 320 megablocks of 30,000 from
`absence.json`'s mix, with 1,000,000 accounts, and checks the final roots. Its peers share its cores. It has no
consensus, no API and no live traffic, so a whole validator is slower. The live signatures alone take a tenth of 4 cores.

## Figures

All are from 4 cores of a shared machine with a load of 15 to 77. One program gave 223,000 and 250,000 a minute
apart, so versions ran in pairs, side by side. A signature took 74 µs to verify there, against 45 to 50 on the machines
of the trials. On one of those, with its 4 cores to itself, four runs of the version that stands gave **410,000, 405,000,
280,000 and 292,000**. The last two came while a hundred other virtual machines nearby were under load, which may be why.

A whole validator, with the live load of 30,000 tx/s going on, made up 42 million transactions in 174 s before these
changes: 270,000 a second, the live ones included. At that pace two hours take 15 minutes. After them it took 156 s, which is 300,000 a second
and 13 minutes. The default is a snapshot,
after which it voted again in 3 s.

| Version | tx/s | Side by side with |
|---|---|---|
| At first | 199,000 and 192,000 | 224,000 (all below), and 207,000 (the next line) |
| Prefetching in the node, and records without copies | 205,000 and 207,000 | 237,000 (all below), and 192,000 |
| And a checkpoint every 64 heights: **as it stands** | 223,000 and 250,000 | 213,000 and 262,000 (the next line) |
| And checking results while the next height runs | 213,000 to 262,000 | Not kept |

On 8 cores it went from 277,000 to 305,000, one run each.

Where the time goes, in µs a transaction, from profiles before and after the changes to prefetching and checkpoints:

| | Before | After |
|---|---|---|
| The applications' own code, with its reads and writes | 3.7 | 4.0 |
| Applying writes to the trie | 2.5 | 1.8 |
| Saving | 0.8 | 0.5 |
| All else in the applications: sorting, merging, transport, collection | 3.7 | 3.1 |
| The node's serial loop: order, settle, append | 1.4 | 1.2 |
| Its drivers' calls and results | 1.2 | 1.2 |
| The peers' reading | 1.1 | 0.4 |
| All else in the node: parsing, sockets, disks, collection | 3.7 | 3.7 |
| Sum | 18.2 | 16.0 |

The peers' gain is the benchmark's own: it keeps their files open. The product opens one for each read.

## What was kept

- **Checkpoints every 64 heights, not 16.** Hot keys are hashed once instead of four times. Reads pass more layers,
  which takes some of it back. A million items end a stride early, to bound memory. The last stride now ends 65 heights
  before the tip, where up to 80 were hashed one by one.
- **A seal or a commit starts from the layers that drafts have merged**, not from one a call. It was measured only
  together with the stride.
- **Prefetching.** Looking up an application's name and copying a sender cost 160 and 210 ns, nearly all of it waiting
  for memory.
- **No copies of records.** A single made 4 allocations, and makes 1 or 2. `BenchmarkExecute`, best of three: the
  ledger 1.47 to 1.16 µs, the exchange 1.68 to 1.48, lending 2.92 to 2.17. The live path gains this too.

## What failed

- **Overlapping the driver's checks with the next call.** The node then waited for its drivers over half the time, so this
  looked like the cure. It won one pair and lost the other. The drivers spend that time inside `Execute`.
- **`GOGC=400` everywhere**: 228,000 against 216,000, but the slower run was being profiled. Not worth the memory.
- **The disk.** With all the node's data in memory it made 206,000, against 208,000 and 194,000.
- **A quick path for numbers, inside the generic decoder.** Its reader moved to the heap where a table was
  instantiated: 11 to 35 allocations a single, and slower than before. It is now a plain function.

## What is left

No one part is large, and the cores are about 85% busy, so better scheduling would give 15% at most. On the shared machine the
goal needs a third less work. Untried: hashing several nodes at once with SIMD (SHA-256 is 1.2 µs in all), huge
pages for the Go heap, fewer rewrites by history's compactions (0.5 µs), and a window that is not a Go map (0.4 µs).
Beyond that the ledger's one stream sets the pace, as 8 cores show.
