# Large states and old reads, at full size

One quiet machine of 32 cores (yardstick 69 to 81) ran `98bac95d`, with [pages requested together](../decisions/pages.md#cold-pages-are-requested-together). Each trial ran once.
Its one virtual disk had 84 GB free. It wrote a file of 512 MiB at 365 MB/s, and served 16,000 direct reads of 4 KiB a second to one reader, 80,000 to 16, and 92,000 to 128.

## 30 million accounts: failed

`trial run workloads/paged.json --shorten 260 --retention 2GiB`, at 30,000 transactions a second. The retention was meant to fit the disk. The genesis took 127 s.
Our script cut off the closing report, so **the checker's findings and the killed validator's return are unknown**. The rates and p99s are of 5 s in every 20.
Cores and memory, without the page cache, are one validator's. The disk is all four's.

| Seconds | Final a second | p99, ms | Cores | MiB | Disk reads a second | MB/s read | Written |
|---|---|---|---|---|---|---|---|
| 20 to 160 | 29,600 to 30,800 | 404 to 472 | 2.2 to 2.5 | 3,396 to 4,514 | 41,000 to 58,000 | 320 to 613 | 124 to 371 |
| 180 | 18,600 | 4,700 | 2.2 | 4,725 | 41,000 | 415 | 272 |
| 200 to 260 | 25,500 to 29,200 | 12,200 to 39,800 | 2.7 to 3.0 | 5,149 to 5,326 | 65,000 to 77,000 | 565 to 712 | 302 to 369 |
| 280 to 540: one is killed, and at 308 wiped | 22,600 to 29,700 | 41,600 to 60,000 | 2.8 to 3.6 | 5,394 to 6,861 | 49,000 to 74,000 | 653 to 945 | 323 to 530 |

It fell behind at about 170 s, before any fault, and never caught up. The median stayed under a second, and cores were to spare. The shared disk was near its limits.
The applications' first compactions are due after 32 saves, which is about then, so they are the likeliest start. No profile covers that moment.
Two things feed a backlog once it is there: it takes the memory that the page cache had, and its pages are [read twice](../decisions/pages.md#cold-pages-are-requested-together).

The wiped validator was still restoring its three large applications 315 s after its start. At 545 s the disk was nearly full, and the validators admitted nothing more. Nodes then stopped for lack of room.
So the phase `uniform` has no figure. The whole workload needs well over 84 GB, and a fair run a disk for each validator.

## Proofs ten minutes old: missed

`trial run workloads/past.json` on 24 of the cores, with a million accounts. The other measurements of that hour ran beside its first 401 s. Every answer was right.

| | p50, ms | p99 | p99 of the worst 10 s | CPU, µs a transaction | Of it the applications |
|---|---|---|---|---|---|
| The minute without old reads | 288 | 372 | 386 | 49.7 | 16.4 |
| The minute with 60 a second | 290 | 410 | 432 | 51.6 | 19.3 |

The old reads had a p99 of 20 ms. The transactions' p99 rose by **a tenth, where a twentieth is allowed**. We did not find why.
The disk's writes rose from 114 to 174 MB/s in that minute, which reads should not cause. It is also when the logs of changed leaves come to their reach of ten minutes, so the run may compare more than the reads.
A second minute without them, afterwards, would tell.

## A page of history among 100 million transactions

`go test ./internal/activity -run xxx -bench Page -runs 160 -benchtime 300x -count 3`, on four cores while nothing else ran.
[The index has that size](../decisions/histories.md#figures), but history holds 1.2 million transactions, and the API is left out.

| ms | p50 | p99 |
|---|---|---|
| 18 entries from all runs, cached | 5.8, 5.7, 5.9 | 15.2, 11.7, 13.7 |
| The same, with every file dropped from the cache first | 18.6, 18.7, 18.2 | 40.8, 40.7, 43.2 |
| An account with nothing, cached | 1.2, 1.1, 1.1 | 3.8, 3.0, 2.4 |
| The same, dropped | 9.7, 10.0, 9.1 | 50.2, 49.4, 26.4 |

So 20 ms holds while the files are cached, and on a cold disk only for the median.
