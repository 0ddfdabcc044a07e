# The speed of executing and sealing

The routine for AVX-512 [has since been deleted](own-less.md). The rest stands.

## The problem

The time to build a megablock is a part of every receipt's wait, and it limits the rate: the ledger executes and then
seals 45% of the traffic in one stream. At 30,000 tx/s with 250 ms blocks a proposer spent 34 ms on segments, 15 on
bundles and 11 on legs. Shorter blocks make it worse, since fewer writes share each path of the trie.

`perf` on one validator's twelve applications, in such a run on a busy machine, gave:

| Share of their CPU | |
|---|---|
| 31% | Applying writes to the trie: 12 for SHA-256, 8 for the kernel clearing fresh pages, and the rest mostly waiting for memory |
| 18% | The applications' own code, with its reads and writes |
| 17% | Go's scheduler and its monitor thread, which tracing each thread inflates |
| 6%, 5% | Saving; collecting garbage |

## What came of it

`BenchmarkHeight`, in `cmd/trial/internal/traffic`, gives the ledger 3,000 transfers a height among 1,000,000 accounts, some
hot, while old heights are being freed. Each figure is a run's median height, in ms, on four cores. No root has changed.

| | Execute | Seal | Seal's CPU |
|---|---|---|---|
| Zen 3, quiet, four runs in turn: before | 5.2 to 6.1 | 5.9 to 6.3 | 15.2 to 15.8 |
| After | 3.3 to 3.9 | 3.5 to 4.0 | 8.1 to 9.8 |
| Zen 5, with a load of 50, two runs: before | 6.5, 6.7 | 5.5, 6.8 | 16.1, 16.8 |
| After | 4.6, 4.8 | 3.3, 3.9 | 8.5, 9.0 |

A store of 10,000,000 keys opens in 8.3 s, against 12.9 side by side. A whole validator gains less than these figures
suggest: its applications still take 14 to 17 µs a transaction at 125 ms blocks, and no part of that is large any more.

## The steps

Versions ran side by side on the busy machine, so only the figures within a line compare.

| Step | Before | After |
|---|---|---|
| Shape the new nodes first, and then hash them sixteen at a time | 16.7 ms of CPU a seal | 15.0 |
| Find a node without touching its slab | 15.0 | 14.2 |
| Hash after 512 nodes rather than 2,048, while they are still in the cache | 14.6 | 13.1 |
| Prefetch a list in one tight loop; pass children in registers | 13.0 | 9.9 |
| Guess the next items' accounts, and prefetch them; read numbers without a reader | 7.0 ms of CPU to execute | 5.0 |
| Share a seal among cores from 512 changes, not 1,024 (1,600 transfers) | 3.8 ms a seal | 3.0, for 8% more CPU |
| Code one-byte fields of `Execute` directly (10,000 singles over a socket) | 8.9 to 9.3 ms | 7.3 to 7.7 |

**Hashing.** No library hashes many short messages of free length: `gohashtree` takes exactly 64 bytes, and
`sha256-simd` hands each message to a goroutine, for long streams. So `internal/base/multisum` has two small routines in assembly. Tests
compare each with `crypto/sha256`, for every pair of sizes. The node's tree of results uses them too.

| ns a sum, on Zen 5 | 41 bytes | 74 bytes |
|---|---|---|
| `crypto/sha256` | 132 | 161 |
| Two interleaved, with the SHA extensions | 54 | 88 |
| Sixteen, with AVX-512 | 39 | 62 |

**Memory.** Hashing three times as fast first gained only a tenth. A probe showed why: a miss takes 216 ns here if the next
depends on it, and 7 ns in a tight loop of prefetches. Ours had a call and a step of the walk between each two. Two more
stalls were the compiler's doing. It checks a slab's pointer for nil by reading its first byte, and all those bytes fall in one
set of the cache. And it passes an array of two through memory, where a load then waits behind stores that have missed.

**Guessing keys.** Authors could declare the keys that a call reads, but that is one more thing to get wrong, for speed
alone. Running each item twice to learn them would cost more than the misses. The kit notes the last table that was read by an
address, and guesses that the next 32 items' addresses will be too.

**Fresh pages.** Until old heights are freed, the ledger takes about 2 MB of new memory a height, and in a virtual machine
the first touch took about 8 ms of each seal's CPU, to judge by a profile. A goroutine now touches it two huge pages ahead. That saves waiting, and no CPU.

## Compactions

Five minutes had shown a p99 100 ms above that of 30 seconds, and the first compaction comes after 40. To see how much that
explains, four validators ran for 110 s on a quiet machine, once with the kit's compactions and once without:

| | p99 | Worst 5 s | Proposals built in over 64 ms | Applications' CPU a transaction |
|---|---|---|---|---|
| Every 8 saves | 452 ms | 515 ms | 17 of 847 | 16.9 µs |
| Never | 446 ms | 452 ms | 0 of 856 | 14.3 µs |

So they explain a little, and not the 100 ms. They now come every 32 saves. For 1,000,000 keys and 60,000 writes a save, the disk
then holds up to 580 MB rather than about 100 at rest, and a restart just before a compaction takes 2.1 s rather than 0.8.
Pacing their writes would spread the rest, but must not delay a shutdown or a replay, and was not built.

## Memory

Keeping 30 s of heights meant keeping 240, however slowly they came. Under overload they are several times as long and as large.
The kit now drops a height 30 s after it has left the last 64, if 240 have not passed by then.

A validator had crept up by 0.2 GiB in 33 minutes. The exchange alone, over 14,000 heights, shows no leak: its live heap stayed
between 61 and 125 MB, and it mapped 6 MB more in all. Its resident memory moved between 661 and 726 MB with the collector, so a dozen
such processes can show that much by chance. Also, the arena never shrinks, so the costliest moment so far, such as an export, sets its size.

## What failed, and wrong guesses

- **AVX-512 alone.** It halved a seal's CPU here, and on the first quiet machine a seal took 14.4 ms against 14.3, and a proposal
  49 against 51. That machine has none. The routine for the SHA extensions came of this, and has nine tenths of the gain.
- **Prefetching only into the second-level cache**: 13.8 ms against 9.4. Groups of 4 or 8 rather than 16 were 5% slower.
- **The collector** was a suspect. The ledger's runs every second or two, and takes a few ms of CPU each time. `GOGC` stays as it is.
- **Waking twelve processes.** A small application uses about 15 ms of CPU a second, of which the scheduler and its monitor take a fifth, and
  no other part more. There was no cheap cure.

Not built: sealing the first half of a segment while the second executes. It hashes the upper levels and the hot keys twice, and
all four cores are busy at that moment. Keeping both children's hashes in each node would halve the misses, and nearly double the memory of the past.
