# A return must cost less than the absence

**Problem.** `starved.json` failed in `waking` in every run, with a p99 of 9 s, and `peak.json` in `return`, with 15.8 s. The quorum did not need those who returned.

All figures are from quiet virtual machines of 32 cores, one run each, in ms. Unless said otherwise `waking` was cut to 12 s, and the nodes logged every step of every round.

## The cause

Each suspect was switched off in turn, while a sampler read every process's CPU time.

| Switched off | p99 in `waking` | A serving validator's applications, in cores |
|---|---|---|
| Nothing | 7,750 | 1.0 to 1.6 for over 7 s, where calm is 0.4 |
| The backfill, and the check of owed signatures | 7,750 | The same |
| Those, and starved proposers' passes | 4,780 | The same |
| **Serving `Writes`**, the backfill and owed signatures | **1,340** | 0.4 |
| Serving `Writes`, and one of the other two | 6,100; 3,680 | 0.4 |

**Merging a leap's writes cost about 8 CPU-seconds for each returning validator,** nearly what running the heights had. It looked up each of 4,096 buckets in each segment by itself, and each lookup read a block of 64 KiB.
The last row shows that this was not all. Its copies never came back, and in its second run the host withheld time. The rounds' logs showed three more faults.

## The mends

| Fault | Mend | By itself |
|---|---|---|
| A block for each cell | One scan for 64 buckets. Values are sought together, and buffers are reused. | `BenchmarkWrites`, in ms of CPU on a busy machine: 5,094, then 965 with scans, 670 with overlapped searches, 505 with reused buffers, 440 with keys prefetched |
| It ran at full priority | It runs in [spare time](spare-time.md). | Not measured |
| Each leap forced a save, and waited up to a second for it. One copy of 100 leapt 71 times. | Unsaved steps are merged from memory. | Not measured |
| After a jump a proposer passed no turn, and after a replay only first rounds. Such proposers settled 0 to 13,000 of 11,000 to 25,000 that they ordered. | It passes four rounds until its copies are back. | Not measured |
| A spike starves every validator at once. Each passed two rounds after building for them. | It passes only if it has skipped more signatures than it has checked. | About 7,750 to 4,780, going by the third row above |
| Batches that the skipped heights had ordered stayed in the lanes. They were verified, cut again, and held against every proposer. | After a jump, what a cut overtakes is dropped. | Returners' false complaints end after 2.5 s, where they went on for 15 |
| The backfill took a tenth of a core from each peer | It is eight times slower while its node is starved. | At most 1,510 to 1,400, which is with no backfill at all |

Without the last mend and the reused buffers, `waking` took 1,510. `peak.json --validators 4 --cores 6`, cut to `warmup`, `region` and 18 s of `return`, had 655 in `region` and **705** in `return`.
`return.json --validators 4 --cores 4`, with shorter phases between its faults, passed:

| After | Back, with all applications | p99 while away, then while returning |
|---|---|---|
| A pause of 30 s | 2.5 s | 458, 456 |
| A power cut of 30 s | 4.5 s | 458, 468 |
| A wipe | 9.5 s | 482 for both |

**Later, at `6888ba18`, the whole `starved.json` failed badly.** Two runs had 49,800 and 48,600 in `starved`, which settled 25,000 a second, and 24,300 and 23,200 in `waking`. A third was cut off at 110 s.
The short `peak.json` had 18,000 in `return`, and no verdict. That host was noisy: its cores waited 48 to 176 s a run, against under 3 above. The four were back in 5.5 and 6 s, and heights kept their pace with small cuts.
So we suspect refusals by the limit on admission that had been merged meanwhile. They were not counted.

| Other checks, on a busy machine | Result |
|---|---|
| A kill for 8,375 heights of 50 ms, at only 500 a second | Back in 5 s. The backfill made 75 heights a second, and was unfinished after 100 s. **The p99 rose from 133 to 1,280 meanwhile,** and we did not find why. |
| `TestBadDay -day 100 -seconds 39 -fault waking -away 30s`, seed 1 | The 33 voted after 5.1 s, the last after 7.6. The p99 was 1,531, and 17 requests were unanswered at the end. |
| Seeds 9415720, 12221732, and 20402001 to 20414000, at `93a0a492` | None failed |

## A node that is slower than the chain

On 100 machines at 100,000 a second, one replayed 533 heights in 129 s. It never jumped, since [its engine held their certificates](needed-and-behind.md).
That rule guards what a power loss has left in no history, and so now covers only what was decided before the node's first replay. Above that it jumps once it trails by 64 heights and its replay waits for no peer.

One of four validators had one core of six for 30 s, at 90,000 a second. It jumped 67 heights in 2.6 s, took about 3 s more to load its state, and was back 3.5 s after it had its cores again. Its replay had made four heights a second.
The old code was not run beside it. **Such a node still cannot vote while it is starved.** Only its lag is bounded.

## Not built

- *Copies that wait for a node that is behind, and then leap.* They would fetch results and writes every second or two, and the servers would pay for that.
- *Merged writes cached at fixed heights.* Each peer serves about one returner.

## Wrong guesses

That returning proposers were the main cause, which a first trace on a busy machine suggested. And that a leap took a second because of its size: much of that was the wait for the save.
