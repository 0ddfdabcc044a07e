# Patches, a redo log, and ways through pages

**The problem.** With 30 million accounts, a network collapsed after 160 s. Counting bytes by kind of file showed three causes in [the paged store](pages.md).

1. A cold key that is written takes about 700 bytes of memory, and only rewriting its whole shard freed that. So the bytes for each write grew with the state.
2. Each save wrote every changed tip to a mirror in Pebble: the key, and the five stubs beside its path. Pebble then compacted those.
3. A page that had been read ahead left the cache before its seal whenever a backlog formed. So a copy that slipped read up to three times as much, and never recovered.

Roots, proofs and the files of pages are unchanged.

## The design

**Patches.** A shard is its file, and a packed list of the net writes since, in memory outside the Go heap. A fold moves cold leaves into the patch, and uses no disk. A read merges a block with its part of the patch, and checks the stub's hash as before.

**When a file is rewritten.** A prototype gave all patches one budget, and rewrote the shard with the longest. That needs a search over all shards, and the cost still grew with the state: 312 bytes a write at 100 million accounts, and 1,628 at 500 million.
Now a file is rewritten once its own patch has an eighth of its size. The rule is local, and the cost is the same at every size. The price is 5 bytes of memory for each account.
All shards fill at the same pace, so each file's limit has a factor from 0.5 to 1.5, drawn from its number. A file is also rewritten if keys that were ground to begin alike crowd one block.

**The redo log.** A save writes a cell for each changed shard: its changed entries, and the stubs of its changed pages. A start replays those, reads no page, and checks the root.

| Choice | Why |
|---|---|
| The cells lie in Pebble, and not in files of our own as in the prototype. | They are ingested in one atomic step with the label and the log of leaves, and get Pebble's checksums. Their keys only rise, so they are never compacted. |
| A whole cell lists a shard's stubs, and its file does not. | Old files stay valid, so a conversion rewrites none. A small state needs no files at all, and takes the same path. |
| The oldest shards get new whole cells once the log has four times the bytes that those would take. | It bounds the log and the start for every size of state. It is spread over up to 32 saves. |
| Folds are made of the saved tree. | A tree does not show which keys it has lost, and a patch must delete those. A save learns them from the heights' undo records. If the saved tree has nothing left to fold, the sweeper has the head saved. |

**The conversion** reads the old mirror once, and replaces it by whole cells in one ingestion. Old files still hold keys that were deleted, and nothing had noted which. So it reads each file, and patches away what no stub covers.

**Ways.** The prototype let the cache of pages grow until their seal, up to eight times its limit. But a seal needs only the hashes beside its key's path: about 600 bytes, where a parsed page takes 6,000.
So a read now keeps that way, in three quarters of the same cache. A way is found by the hash of the stub that it starts from, so it never needs to be invalidated. Opening a page by its way also leaves untouched neighbours on the disk.
Two rules keep the cache from being outrun. The node announces no arrivals to a copy that is far from running them, and the store seals by itself once a replay has 32,000 writes without a root.

## Measurements

`go test ./appkit/internal/store -run XXX -bench 'Pages$'` increments accounts by Zipf's law (0.99), with a save every 5 s of the chain's time. It checks every value that it reads.
The runs have `-keys 5000000`, and stand for larger states by giving each account as little memory as those have. Each is one run on a busy machine, so bytes and reads are reliable, and times are not.

| Flags | Like this many accounts in 384 MiB | Store | Bytes a write | Of pages | Of tips or the redo log | Of leaves | Reads a write | µs a write |
|---|---|---|---|---|---|---|---|---|
| `-memory 38 -rate 4500` | 50 million | before | 2,258 | 1,805 | 359 | 94 | 0.41 | 36 |
| | | after | 280 | 118 | 68 | 94 | 0.39 | 26 |
| `-memory 19 -rate 4500 -seed 7` | 100 million | before | 4,506 | 3,980 | 431 | 96 | 0.49 | 49 |
| | | redo log and ways, without patches | 3,518 | 3,267 | 155 | 95 | | 68 |
| | | after | 324 | 147 | 81 | 95 | 0.45 | 31 |
| `-memory 4 -rate 900` | 500 million | after | 337 | | | | 0.56 | |

So the patches give three quarters of the gain in bytes, and the redo log the rest. The price, in the first pair, is 145 MiB of memory in place of 118, and a start of 1.35 s in place of 0.33, since it replays the log.

On a quiet 32-core machine, old and new ran alternately with `-benchtime 160x -keys 5000000 -memory 19 -rate 4500 -warm 100 -seed 11`:

| | µs of CPU a write | Reads a write | Start, s | MiB |
|---|---|---|---|---|
| before | 47.9, 53.5, 49.3 | 0.49 | 0.28 to 0.32 | 98 |
| after | 28.6, 26.9, 23.7 | 0.45 | 0.41 to 0.46 | 119 |

Those runs wrote 4,517 and 193 bytes a write, but 193 flatters the new store: after so short a warm-up most patches had yet to fill. The table above has the figure with `-warm 300`.
No run has had a state of full size, or a whole network.

## What is left

- A cold key still costs a read, and the hashing of its whole page.
- After a start the hot keys are in the patches, so each is read once more.
- A copy that is behind reads ahead within each call, and not yet for its next segment.
- The log of leaves, which serves old proofs, is now a third of all that the store writes.
