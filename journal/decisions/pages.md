# State on disk, in pages

**The problem.** All state had to fit in memory, at 180 bytes an account in each of three applications. Ten million accounts took 9 GiB, and a national network has hundreds of millions.

## The design

- A **stub** is a leaf without a key. It has the hash, weight and prefix of a subtree of up to 32 accounts, which lies on disk as a **page**. Pages divide by weight, so ground keys only make more of them.
- A write **opens** a stub along the way to its key, and what lies beside that way becomes smaller stubs. So rival versions, freeing and the log of changed leaves work as before, and a state without stubs runs the code that it always did.
- Pages lie in 1,024 immutable **shard** files. A stub names no file: each tree has a table of them. A newer file therefore takes over every stub of its shard, and there is no free list.
- Above its memory, the store **sweeps**: it writes the next shard anew from the head, and leaves a **fold**. The next seal applies that, by putting a stub wherever a page's hash is still found. Equal hashes are all the safety that it needs. Pages written during the last 128 sweeps stay.
- The database mirrors the tree's **tips**, which are its leaves and stubs. A save is the difference of two trees, so the saver no longer holds layers. A start rebuilds the top from the tips, checks the root, and reads no page.
- A store of be37683 is a mirror without stubs. A genesis, a snapshot and that store all go through one builder, which writes a shard straight to pages if it exceeds its share of the memory. One atomic ingestion ends a conversion.
- A page is believed only once the wanted part matches a stub's hash. A failure sticks to the forest, and every draft, seal and export checks that after its work. That spares each read an error path through the author's code.
- The node tells an application of legs as their batches become fit to cut (`Expect`), and only if it says that it wants them. An `Execute` also reads ahead, on 16 goroutines.

## Options

| Option | Why it lost |
|---|---|
| Today's entries in Pebble, a range for a stub | An earlier prototype measured 53 µs of CPU an update, and pages in Pebble 31, against 11 for files of our own. |
| That prototype's stubs, which list their written keys | They need a second way to hash, prove and free, and a log with new values to restart from. |
| Only leaves in the mirror | A start would open a page for each hot key: over a million. |
| Folding in place, or as a tree of its own | Sealed descendants of the head would no longer extend it, and would all be hashed again. |
| Mapping the arena to a file | Nodes are scattered, so a key would cost several faults, and a crash would leave no whole tree. |
| `O_DIRECT` and `io_submit` | Not tried again. Plain reads go through the file system that the crash tests use, and the kernel drops its cache when it must. |

## Measurements

`BenchmarkPages -keys 30000000 -memory 512 -benchtime 900x`, on four threads of a busy machine, one run each. A height is 6,750 increments by Zipf's law, starting cold, with the files in the kernel's cache.

| Each change on top of the last | CPU ms a height | Of it the draft |
|---|---|---|
| As first written | 189 | 40 |
| No compaction for tombstones (38 s of the profile's 146 before), and an index of cold values | 133 | 9 |
| A sweep hashes only keys (10 s of 102 before), and a page's inner nodes are hashed together | 115 | 7 |

The store then took 1.3 GiB and 3.2 GB of disk. Its genesis took 43 s, and a restart 3.3 to 4.4 s. With the default 384 MiB, on a machine that was far busier:

| | CPU ms a height | MiB | GB on disk | Genesis, s | Restart, s |
|---|---|---|---|---|---|
| 65 million keys, 700 heights | 162 | 1,518 | 5.6 | 112 | 5.9 |
| 30 million with `-uniform`, 400 heights | 326 | 1,656 | 3.9 | 49 | 8.1 |

Four such heights are a second of the ledger at full load. So uniform keys take 1.3 cores for it alone, which a validator of four lacks.

`trial run workloads/steady.json --validators 4 --cores 4`, at 30,000 transactions a second on a quiet machine of 32 cores. Every answer was right.

| | p99, ms | CPU, µs a transaction | Peak MiB |
|---|---|---|---|
| A million accounts, `--shorten 10`, before | 472, 464, 450 | 72, 66, 63 | 3,131 to 3,229 |
| The same, as first written, alternately | 454, 460 | 66, 64 | 3,081 to 3,110 |
| 30 million, `--shorten 130`, as first written, with 512 MiB | 1,310 | 113 | 6,667 |

That last run failed its limits on bundles (2,460 ms) and on memory. Its p99 was about 680 ms until sweeps and compactions began, when the four cores were full. The default memory went to 384 MiB after it.

After [cheaper sweeps, saves and calls](application-cpu.md), 30 million with `--shorten 95 --client shipped` had a p99 of **436 ms**, at 82 µs and 4,799 MiB. A million had 402 ms and 67 µs on that machine (yardstick 77 to 80), with `--shorten 15`.
That run ended before the first compaction, and the smaller default memory is part of its gain.

### With the kernel's cache counted

A cgroup would change the machine's settings. So with `memory_gib`, `trial` counts a validator's cached files every second, and has the kernel drop those written longest ago. The virtual disk's host may still cache them.

`trial run workloads/nation.json --shorten 35` **passed** once, on a quiet machine (yardstick 80): one validator of eight cores, with 100 million accounts at 30,000 transactions a second. Its p99 was 228 ms without any network delay,
at 140 µs a transaction, 8,057 MiB at most, and 34 GB of disk. It ended before the first compaction, while the applications still grew. The genesis took 191 s, and up to 2.2 GiB in each large application, before the limit applied.
Such a genesis had been refused, since its money overflowed a uint64. Its sorted writes also lay on the disk until its end, and now go as their shards are built.

`paged.json` was rehearsed on a busy machine with 4 million accounts, 50 MiB and 10,000 transactions a second. A killed validator was back in 3 s. A wiped one took 33: 10 for its genesis, 20 for the snapshots, and then a leap.
With a limit of 3 GiB some validator reached 3.3 meanwhile. Proofs 35 s old had a p99 of 172 ms.

| `BenchmarkPages -keys 30000000 -benchtime 600x`, one run each on a busy machine | Before | After |
|---|---|---|
| A restart, with four threads that merge the saves' tables | 5.6 s | 3.2 |
| The CPU of a genesis, with each page's nodes hashed together | 41 s | 34 |

### Cold pages are requested together

Uniform keys collapsed in rehearsals as soon as the files left the kernel's cache, although the disk had reads to spare. Each reader slept once for each page. Reading then took 1.2 cores, most of all that the large applications used.
Now a group of keys first asks the kernel for all its pages (`readahead`), and then reads them. A seal does the same for each 32 changes.

One run each on a quiet machine (yardstick 80): `paged.json` without its faults, with 30 s of `uniform`, `memory_gib` 4, and `--validators 1 --regions 1 --rtt-ms 0 --rate 25000 --accounts 10000000`. Another network wrote to the same disk. Every answer was right.

| | Zipf: p99, ms | CPU, µs | Uniform: final a second | p99, ms | CPU, µs | Cores that read pages |
|---|---|---|---|---|---|---|
| In turn | 202 | 92 | 19,096 | 33,200 | 178 | 1.22 |
| Together | 197 | 87 | 25,034 | **227** | 118 | 0.41 |

`BenchmarkPages -keys 5000000 -uniform -benchtime 40x` ran alternately on four of its cores. For the cold rows, another process dropped the pages' files from the cache twice a second.

| ms a height | Reading ahead | The seal | All CPU |
|---|---|---|---|
| Cold, in turn | 208, 203, 205 | 21, 20, 22 | 441, 423, 424 |
| Cold, together | 50, 56, 56 | 19, 20, 21 | 238, 244, 266 |
| Cached, in turn | 27, 27, 27 | 14, 14, 14 | 179, 179, 182 |
| Cached, together | 30, 25, 26 | 18, 15, 15 | 197, 167, 168 |

The seal finds its pages cached there, so only `TestManyColdPagesShareOneWait` shows the gain of its part.

**A backlog still costs more than its share.** The node announces legs as they arrive, however long they will wait, and the cache holds the pages of two heights. So those are read for nothing, and again in their turn.
On a crowded machine, a validator that was ten seconds behind made about 2.5 reads for each transaction, against 1.3. Reading ahead should stop while an application is that far behind.
[30 million accounts on four validators](../runs/large-states.md) failed even with this change.

## What is left

Sweeps and the mirror of tips have since given way to [patches and a redo log](patches-and-redo-log.md).

- A cold key costs about 30 µs in all: reading and hashing its page, opening it, saving five new tips, and sweeping. Packing a page's tips into one entry would cut the saves.
- Only keys that the forecast guesses are read ahead: the sender and the first address, in one table. Any other cold key stalls a build by one read, which nobody pays for.
- A genesis runs on one thread, and a wiped validator runs it before it takes a snapshot. Proofs of old heights in a large state were not measured. Each of those opens most of a bucket's pages.
