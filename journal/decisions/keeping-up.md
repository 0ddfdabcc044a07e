# A validator that trails

**Problem.** On 100 machines, pausing a third took the p99 to 9.4 s, since the quorum then needed a validator that was 33 heights behind. It had fetched 212 MB although it had been sent every batch.
`workloads/trailing.json` stages that on one machine: one of four validators gets a single core, and later another is paused.

## What the starved validator did

These are single runs on a quiet virtual machine with 32 AMD EPYC cores and a yardstick of 72 to 83 µs. The slower Intel machine on which ee4f8228 took 19 s was never quiet, so that figure was not repeated.
"Before" is ee4f8228 at 45,000 a second, and the same with the replica's state machine at 30,000. "After" also has the vector verifier, every voter checking every signature, and other changes of that hour.
**So these columns show the sum, and what each change gains is known only from the counters below them.**

| p99 in ms | 30,000 before | after | 45,000 before | after |
|---|---|---|---|---|
| `starved`, while the quorum can do without it | 510 | 440 | 560 | 462 |
| `edge`, the requests that the pause catches | 1,370 | 690 | 2,310 | 940 |
| `needed` | 795 | 580 | 1,430 | **1,930** |
| Verdict | failed | passed | failed | failed |

| The starved validator at 45,000, in the 25 s of `starved` | Before | After |
|---|---|---|
| Heights that came by catch-up | 151 of 167 | 0 of 178 |
| Bytes fetched from peers | 151 MB | under 0.5 MB |
| Sub-blocks whose results it fetched | 539 | 2 |
| Heights by which the node, and then its slowest copy, trailed at the end | 2 and 11 | 0 and 2 |
| Signatures checked, a second | 1,519 | 44,408 |

**The cause was mostly fetched results.** A copy that was 100 ms late had its results fetched from a peer, checked and stored, so that receipts could leave. The copy then computed the same results anyway.
That took the CPU that it lacked, so it fell further behind, and so did the node. A node that is strained now waits while its copy gets on.

**`needed` got worse at 45,000** because the voter now checks every signature, where it used to take others' word. Its one core is then full: the node used 0.58 of it where it had used 0.39, and a height took 352 ms where it had taken 281.

## The changes

| Change | Evidence |
|---|---|
| A strained node fetches no results that its copy will make | The table above, and `TestAStrainedNodeFetchesOnlyResultsThatItsCopyWillNotMake` |
| It tells clients that it is busy by its step times, and until it is as quick as the others | With late signatures as the only sign, it kept calling its clients back, and admitted 313 a second in `needed` at 30,000. It now admitted 1. |
| A validator whose engine has jumped asks for the certificate alone while its lanes hold the batches | `TestAValidatorThatTrailsFetchesNoBatchThatItsLanesHold`. The engine never jumped in the runs above, so **the gain is not measured.** |
| The client resends what a silent node had admitted | Probably most of the gain in `edge` at 30,000, where the starved validator was at the tip both times |
| Batches leave less often while heights are slow | Not measured by itself: see `starved.json` below. |

## `starved.json` still fails

It has 13 validators on two cores each. A third is paused, and a needed one is left a single core. Each row is one run on the same kind of machine, and the last two were made one after the other.

| | p99 of `starved` | of `waking` | A height | Attempts a transaction | The starved node's cores |
|---|---|---|---|---|---|
| With all changes above but the last | 36,400 | 12,050 | 698 | 1.81 | 0.65 |
| ee4f8228, whose host also made it wait most | 50,500 | 20,700 | 536 | 1.83 | 0.56 |
| With all of them | **675** | **1,750** | 183 | 1.00 | 0.48 |

The limit is 1,500, so `waking` still misses it, and why was not traced. In the first row the one core took up to 1,800 batches a second, and most of a height went to waiting for that voter's signatures and for the height below.
The last row also has a client that [no longer hedges everything on a node that is merely late](client-records.md), the new consensus core, and other changes of that half hour, so **the gain cannot be given to any one of them.**
The workload is near the edge of what one core can do, where a small difference decides between keeping up and a growing queue, so one good run proves little.
A needed machine that cannot run the load still sets the chain's rate, and only refusing the excess at the door could then bound the wait.

## A stall of 3 s

At 60,000 a second on four validators, with three stalls of the ledger, bystanders had a p99 of 1,105 ms. A stall nearly always begins after the proposer has run a segment and before the voters have, so it fails one round.
That height took 505 ms. But the next stall's took 729, and a build after it waited 460 ms. A stall had counted in full toward the copy's pace, by which the next is waited for.
It now counts only for as long as it was waited for. In the same scene the three heights then took 478 to 502 ms, no other took over 290, and the bystanders' p99 was **690 ms**.
That is one run each, and other changes lie between them.

## Wrong guesses, and what was not built

- **Looking up a batch that the log lacks** seemed to read every file of the log. Each file has a Bloom filter in memory, so it costs little.
- **Running several heights under one root** would save a trailing copy about a twentieth of its work, by the share of sealing in its profile. It would also make those heights unreadable, so it was not built.
- **Putting off the index of histories** would save 2% for a while, and cost more later, when its heights must be read from disk again.
- **More calls in flight to a far peer** did not mend a simulated follower that stayed behind. Its peer's serving rate was the limit.

## A voter that cannot keep up

`TestAStarvedVoterThatIsNeededKeepsUp` offers 30,000 transactions a second for 5 s, while the quorum needs a voter that checks 12,500 signatures a second. Its limit is a p99 of 2 s, counted from each request's first attempt.
That voter must check 148,500 signatures before 99% have a receipt, which takes 11.9 s, and the last request leaves at 5 s. **So no order of work and no refusal can bring the p99 under 6.9 s.** It was 6.7 to 7.1 s, so the system was at its floor.
Only a precommit without the checks could meet the limit, and with a third away that lets fewer than a quorum commit a forgery. The test stays as it is, and stays marked.

What can be mended is the wait of what is admitted. The other validators had idle cores, and sized their queues by those.

| Option | Verdict |
|---|---|
| Validators tell each other their speeds, and go by the quorum's | On paper. Time that a host steals does not show in a speed, and neither do a thin link or the serial path. |
| Bound the queue by the rate that settles, always | On paper. Where a fault makes every wait longer than that bound, the rate falls at each turn. |
| **Bound it once three turnovers in a row have grown** | Chosen. A fault adds its delay at once, and too much work adds more at each turn. |

In `TestWhatIsAdmittedSettlesSoonWhileANeededVoterIsStarved`, 320 are offered a second and the voter runs 225. Each row adds to the one before, but the last replaces the second.

| Step | Longest wait, ms | Settled a second |
|---|---|---|
| The chain's rate as the door's speed, once the last turn has taken 500 ms; lifted by a short turn | 1,550 | 215 |
| Four fifths of that rate | 2,025 | 213 |
| Not lifted by a short turn, which the refusals themselves had brought about | 1,550 | 207 |
| A queue of 1.2 s, once what *waits* will take 500 ms | **1,275** | 213 |

The limit is 1,500. A lower speed also shortens the door's queue as retries raise the load, which could keep a sound network refusing, so the bound is one of its own.
It ends after 20 s, since a wrong one could otherwise keep the waits long for good. Under a lasting overrun the waits therefore rise once in 20 s, until three turns have grown again.

**As first built, this shut the door of an idle network.** On a starved machine three empty heights in a row can each take longer than the last, and the rate that they showed was zero. Two tests with real processes then had a lone transaction refused for minutes.
The bound now needs something to be waiting, is never below an eighth of the node's own speed, and also ends while no height comes.

### The door was taken out again

That test counts only what is admitted. A client sends a refused request again, and its wait counts from the first attempt. A queue serves in order, which makes the longest wait as short as it can be, whereas refusals let newcomers pass those that are backing off.
These runs are of `TestBadDay -day 13 -fault lame -seconds 10`, whose voter checks about 12,500 signatures a second. Each cell is one seed. A third seed is left out, since it pauses every validator of one region, whose clients then get nothing either way.

| Offered a second | p99 in ms: with the bound | without | p50: with | without |
|---|---|---|---|---|
| 10,000 | 742 | 751 | 404 | 391 |
| 12,000 | 6,835; 801 | 7,145; 816 | 1,570; 455 | 3,282; 446 |
| 14,000 | **9,853** | 5,656 | 3,094 | 3,106 |
| 16,000 | **11,090** | 5,795 | 1,558 | 2,797 |

So it can halve the median, and nearly doubles the p99, which is what we go by. [Real runs](../runs/starved-voters.md) with it had up to 2.2 attempts a transaction. [The patch](keeping-up-door.patch) restores it, and the test is a known bug again.

## Short heights

With heights in flight and an interval of 50 ms, `trailing.json --rate 45000` collapsed again. While the starved validator was not needed, receipts were quicker than ever, but its copies fell 48 heights behind, since each height costs them the same calls. It then had to make up 2.6 s of work with a core that was nearly full.
So a strained validator that has lately fallen behind now asks proposers to cut only every 125 ms.

| Option | Verdict |
|---|---|
| Lengthen heights only when a quorum trails, as the depth does by itself | That comes too late, as this run shows. |
| Lengthen them while anyone is strained | On paper. Among 100 machines some always are, and most of those keep up. |
| Lengthen them while anyone trails | On paper. A validator that returns trails too, and the interval would flap with the lag. |
| **While a strained validator has trailed within a minute** | Chosen. Its cost is that one bad machine, or one liar, takes the gain of short heights from all. |

[One run](../runs/starved-voters.md) at 30,000 a second shows that relief works there: heights took 117 ms, the starved validator stayed at the tip, and `needed` had a p99 of 770 ms. At 45,000 on a slower host its core was too little even for those heights.

## What a starved validator was still given

These are runs on one quiet virtual machine with 32 AMD EPYC cores, at an interval of 50 ms, before the first change below. The yardstick was 76 to 88 µs.

| Workload | Seconds that cores waited for the host | p99 in ms, by phase | Verdict |
|---|---|---|---|
| `trailing.json` | 245 | 875, 11,200, 26,000, 4,700 | failed |
| | 1 | 525, 670, 720, 384 | passed |
| `trailing.json --rate 45000` | 11 | 482, 1,720, 1,650, 476 | under 2 s |
| `starved.json` | 18 | 4,180, 1,185 | failed |
| | 25 | 825, 775 | passed |
| | 86 | 1,165, 880 | passed |

**Clients turned to the one validator that could not serve them.** In the first run it admitted 118,000 transactions while the quorum needed it, against 344 in the second, and its node took 0.70 of its core, against 0.45.
Once everyone waits for it, all other validators seem late, and are penalised down to a 256th of their weight. The circle of near endpoints then widens until it reaches the busy one, whose weight is whole.
A second copy went there too, since nobody else was left. The Go client now leaves out a validator that calls itself busy, for a submission's first four attempts, while over a third of the power is well.
That third has an honest member, so liars that alone claim to be well cannot draw the traffic. The TypeScript client is unchanged.

| `trailing.json` on a crowded Intel machine, yardstick 96 to 106 µs | p99 in ms, by phase | Admitted by the starved validator while it was needed |
|---|---|---|
| Before, with a starved generator too | 2,020, 2,640, 35,400, 26,200 | 162,000 |
| After, with all other changes of those hours | 725, 2,290, 2,640, 422 | 1,540 |
| | 476, 1,620, 1,520, 530 | 1,381 |

**Both later runs still fail,** though they no longer collapse. On that machine one core is too little, so the ledger's copy leaps every few seconds and is a second or two behind when the quorum comes to need it.

**A lag was counted in intervals.** A node jumped once it trailed by 8 s, reckoned as so many heights of the nominal interval. But heights are longest just when nodes fall behind. At 250,000 a second among 100 they took 580 ms, and a starved validator
went on for a minute, in which it fetched 1.5 GB beside the 2.7 that it was sent, and applied 64 heights. At 50 ms the bound was 160 heights, which probably explains the 30 s before an earlier validator's jump.
The bound now goes by the times in the certificates. Its gain was not measured.

**A fetched certificate took 3.7 to 4.7 ms to check** among 100 validators, which at twenty heights a second is a twelfth of a core just to stay level. With the vector code it takes 1.1 to 1.2 ms under IFMA, and as long as before under AVX2 (`BenchmarkVerify100`).

### Where one core goes

This is a profile of the starved core in `trailing.json` while the quorum needed it, on a crowded Intel machine. Nothing in it is large, which is why no cut of its work was made.

| Share | Work |
|---|---|
| 14% each | The applications' execution, and their hashing and commits |
| 12% | Signatures |
| 8% each | The applications' saves, and the clients that it should not have had |
| 7% | Ordering and rows |
| 5% each | Reading and parsing batches, and results with their roots |
| 2% | The index of histories |
| 25% | The runtimes, local sockets, and all that is under 2% |

### The first survey

Among 100 machines, 4 of 12 killed validators whose logs were read began their jump 6 to 8 s after they had started, and the quickest after 0.6. Three of those logs show that their first links were to their own region, which had been killed with them.
Those peers had next to nothing to replay, and the next survey came 5 s later. After such an answer the pause now begins at 100 ms and doubles. That has not run on those machines.
