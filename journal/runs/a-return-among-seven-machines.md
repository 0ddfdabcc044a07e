# A return with 50 million accounts, among seven machines

**The question.** Does a wiped validator vote within 10 s, and is it whole within five minutes, with 50 million accounts at 100,000 transactions a second? And what does that cost the others?
One machine cannot say. Seven such states take 105 GB, and the validators need 56 cores.

**A question before it.** Does one validator carry that rate with a large state at all? The shared machine could not say, since other work took over half of its cores. One machine of 32 cores, with nothing else, answers it.
[It did](a-hundred-million-accounts.md#smaller-states-with-a-profile), with 52 million accounts, but on 16 cores, and it filled a disk of 24 GB.

## The run

The seven machines had eight cores and that disk each, in four regions 80 ms apart. So [large-return.json](../../workloads/large-return.json) ran with **30 million accounts at 40,000 transactions a second**, shorter phases, and `--retention 1GiB --reads 4m`, on 56203152.
The hosts stole 12% of the median machine's time, and 34% of the wiped one's. Speeds also vary between machines.

**It has no verdict.** One validator had not made its genesis by the start, so it was absent throughout. A first attempt with 40 million accounts lost two in that way, and was given up. The checker found no violation in 12.3 million transactions.

| Seconds after the wipe | The wiped validator |
|---|---|
| 6.5 | It had the node's state. That took 4.5 s. |
| 8 | It was at the tip, and had only its last heights to sit out. |
| 7 to about 95 | It fetched the ranges, at 100 MB/s. In all it fetched 9.8 GB, for states of 9.2. It never ran its genesis to the end, and 10.7 GB of the disk stayed free. |
| to about 130 | It renewed them. |
| 177 to 180 | The three large states were built. Its host stole half of its cores from 100 s on. |
| 202 | The ledger had made five leaps, of 16, 4.2, 2.4, 1.2 and 0.8 s. |
| **206** | It was ready. |

**The cost to the others is not known.** The p99 had been 570 ms. While the ranges came, that of each 5 s sampled was 342 to 680 ms, but for 1.6 s at the wipe and once more.
About 120 s after the wipe, another validator's disk stalled for 45 s, with six of its cores waiting. With one absent and the wiped one's applications down, the quorum needed it.
The ledger's backlog then took until the end of the run to clear, and 463,000 requests were given up. The chain was slow meanwhile, which also made the leaps shorter than they would have been.

## What is left

- Nothing has run at the size and the rate of the question, or with a validator that lacks two hours. That one needs room for two states.
- Half of the return is spent after the last range has come. The last renewal reads, hashes and writes every range again, and so does the build. Keeping a renewal's writes beside its range would save one pass over the disk.
- With the ledger's accounts on disk, these machines cleared a backlog at only 10,000 to 20,000 transactions a second above the load.
