# An account's history

To list its payments a bank read every megablock. The targets were a page in 20 ms among 100 million transactions, for at most a tenth more CPU.

## Options

| Index | |
|---|---|
| A Pebble key for each account and transaction | Not built. [One sorted key took 1.6 µs](receipt-index.md), these would be random, and a transaction has about three. Pruning could not drop whole files. |
| A Bloom filter for each height | Not built. A quiet account would test 27,000 filters for those 100 million, and each hit would parse a whole cut. |
| The transactions stored again by account | Not built. It doubles the disk or more. |
| **Runs of two million 14-byte postings, each sorted once and never merged** | A page looks into every run until it is full, so it stops after 512 and returns a cursor. |

A posting names the batch, so an entry parses one batch and not a cut. The newest run is in memory, in 4,096 buckets by height, which a waiting subscriber can probe without touching a file.

**The index is a cache.** It is never synced, each page of a file has a checksum, and one loop fills whatever is missing. That one mechanism serves an upgrade, a crash, a leap, a backfill and damage.

**A subscription is a call that waits,** and not a stream, though [one for many accounts](watch.md) has since been added. It works from curl, moves between nodes with the client's other reads, and has no state on the node. An idle subscriber costs a call every 2 s.

**A cursor is a receipt's own numbers,** so the client can verify the order, and any node can go on from it.

**Completeness is not proven.** That needs a root by account in the manifest, which every validator would compute on the critical path. Asking a third of the power for each page would take 34 calls at 100 validators.

## Figures

`go test ./internal/activity -run xxx -bench Page -runs 160 -benchtime 500x`: 160 full runs, as 100 million transactions make. Each has two real heights of 3,750 transactions, and random postings for the rest.
The files were in the page cache, and the machine of 32 cores had a load of 50 to 100. The API's share was not measured.

| Search in a file | An account with nothing, mean | 18 entries from all runs, mean | Its p99 |
|---|---|---|---|
| By halves | 4.8 ms | 12.3 ms | 29.5 ms |
| By interpolation, and every third step by halves | 2.2 ms | 8.7 ms | 20.2 ms |

In a profile of steady.json at 15,000 a second on two validators, the index took 1.2 µs a transaction, or 1.6% of the node.

### A cold disk

The benchmark's cold cases drop all files from the page cache before each page. A page then waited for each run and each entry in turn. It now searches 1, 4, 16 and then 32 runs at once, and loads 8 entries at once.
These are single runs on four processors of the same machine, at a load of 75 to 350. History held 1.2 million real transactions, since 100 million take over 20 GB.

| p50 and p99, ms | An account with nothing | 18 entries from all runs |
|---|---|---|
| Cold, in turn | 59, 127 | 80, 186 |
| Cold, side by side, in two runs | 19, 51; 18, 50 | 49, 121; 34, 72 |
| Warm, side by side | | 9.2, 28 |

So the median is under 20 ms only while the files are cached.
On four cores of a quiet machine, three runs had a warm p99 of 17.7 to 19.6 ms, and a cold median of 23.

### A directory in each file

Those postings were even, which flatters interpolation: an application alone has a third of a real run. The benchmark's filler is now uneven too.
A file ends with 1,024 offsets by the hash's top bits, which stay in memory once read. An entry is also found without parsing the rest of its batch.
These are single runs with `-runs 60`, at a load of 150. The account with nothing shows the directory's gain by itself.

| p50, ms | An account with nothing | 18 entries from all runs |
|---|---|---|
| Warm, before and after | 1.8, 0.9 | 7.7, 5.0 |
| Cold, before and after | 18, 9 | 31, 17 |

[At full size on a quiet machine](../runs/large-states.md), those 18 entries then had a p99 of 12 to 15 ms warm. Cold, the median was 19 and the p99 41 to 43.

## What failed

A bundle that a suspension ends while it waits is rejected at a height that has no trace of its bytes. The first index took that for damage, and would have left the height out for good.
