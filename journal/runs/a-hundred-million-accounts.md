# A hundred million accounts on one validator

**The goal** was 100,000 transactions a second for 30 minutes in 16 GiB, with under 1.5 KB written for each, and a p99 within a tenth of a million accounts'. **Only the memory and the bytes were met.** No run lasted 30 minutes, since no quiet machine had both the disk and the time.
Each run is `trial run workloads/hundred-million.json --reads 2m`, with 16 cores for the validator, and ran once.

## At full size

A quiet machine of 32 cores (AMD EPYC, yardstick 74 to 83) ran it with `--shorten 90 --retention 2GiB`, a few commits after cc66374e. Deriving the keys and the genesis took 268 s.

| Accounts | Seconds | Final a second | p50, ms | p99 | Build, ms | CPU, µs a transaction | Disk reads a second | MB/s written |
|---|---|---|---|---|---|---|---|---|
| 1 million | 15 to 40 | 99,917 | 83 | 117 | | 41 | | |
| 100 million | 15 to 105 | 99,611 | 284 | 895 | 106 | 70 | 50,000 to 51,000 | 75 to 80 |
| | 105 to 195 | 99,866 | 318 | 875 | 120 | 70 | 52,000 | 72 to 99 |
| | 195 to 285 | 88,779 | 3,200 | 33,600 | 204 | 78 | 39,000 to 46,000 | 78 to 99 |

It stayed within 15.4 GiB, cached files included, and wrote 0.7 to 1.0 KB for each transaction. The checker reported no violation, and two requests in a million of the last row got no answer. It fell behind at about 220 s, and then settled 71,000 to 108,000 a second.

Only 7 of the 16 cores were busy. A build took 9 µs for each transaction, so the serial path was nine tenths full from the start, and that explains the latency. With 16 million accounts in 8 GiB the ceiling was the same 110,000 a second.
We do not know what took the last tenth. The candidates are the ledger's first rewrites of its files and the node's first pruning, which both come at about that time, and the host.

## Smaller states, with a profile

A machine of 28 cores (AMD EPYC) had 24 GB of disk, with `--retention 1GiB`.

| Accounts | Rate | What happened |
|---|---|---|
| 52 million | 100,000 | The p99 of each 5 s was 122 to 160 ms in eight of thirteen, and at most 408. After 80 s the disk was nearly full, and the validator admitted nothing. |
| 36 million | 100,000 | 109 to 214 ms when calm. When the host took five to nine cores for 15 s it fell 4 s behind, and recovered. After a second such spell it stayed 5 s behind at about 97,000 a second, until the disk was full at 180 s. |
| 20 million in 8 GiB | 120,000 | Passed 50 s, with a p99 of 705 ms. |

The disk had to hold 9.5 GB beside the genesis state. History alone took 4 GB, since two windows of a minute stay whatever the retention.

In the last run the ledger used two cores. Reading ahead took 48% of them: 15% in `readahead`, 7% in `pread`, and 13% in parsing and hashing pages. Applying writes took 17%, and keys that execution still found cold 8%.
The builds took 84% of the time: 52% for the segments, and 21% for the bundles' legs.

**A wrong guess.** The node announced each leg to its application on arrival. Behind a queue of seconds, what had been read would leave the cache again, so we took that for the reason why it stayed behind.
It now announces only the front of the lanes. At 190,000 requests a second on 16 million accounts, in one run each, that settled 111,100 a second for 57 µs each, against 109,200 for 60. That is within the noise, and the ceiling lies elsewhere.

## Next

1. An application has four threads, which the ledger's sixteen readers share with its execution and its seal. Try eight.
2. Find which keys execution still finds cold. Each costs the serial path a whole read.
3. A genesis is built on one thread, at 2 µs an account. The shards could be built four at a time, as they are from ranges.
