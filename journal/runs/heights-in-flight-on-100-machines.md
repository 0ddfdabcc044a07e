# Heights in flight on 100 machines

## The question

Do three heights in flight, 50 ms apart, shorten a receipt's wait among 100 validators, and where does the wait go now?
Four validators on one machine say that they do. But 100 validators send 25 times the votes to each machine, now at up to three times the rate, and their quorum has a tail of slow machines. One machine shows neither.

The smallest cluster that answers it is that of [the first table](where-the-time-goes.md): 100 validators of eight cores in four regions, and eight generators. It runs `onset.json` once.
A second, shorter run on the same machines has an interval of 125 ms, to show what the short interval gains by itself.

## The answer

**Heights in flight help a little in calm, the short interval does not, and under faults the wait is no better or far worse.** Calm still waits for the next cut. Under faults every vote still waits for whichever needed machine has just lost its cores.

These are single runs of b165c8c05, for 155 core-hours together. `trial` found no wrong answer, but calls both "not run": it could not audit several validators at the end, and in the first run one generator lost up to 71% of its time to its host.
That voids the first run's `paused` and `waking` at least in part. The hosts were also worse than for the first table: 32 to 38 validators lost 15% of their time or more in calm, against 21. So the column of ee4f8228 is no fair comparison.

| p50, p99 in ms | ee4f8228, other machines | 50 ms | 125 ms | The workload's limit |
|---|---|---|---|---|
| Calm, 30,000 a second | 330, 494 | 304, 530 | 298, 418 | 350 |
| A third paused | 550, 1,065 | 460, 4,780 | 545, 1,165 | 800 |
| They wake | | 326, 2,120 | | 800 |
| A third withholds | 590, 1,580 | **2,680, 8,850** | | 800 |
| Calm, 100,000 a second | 468, 685 | 402, 1,010 | | 450 |
| A region killed, at that rate | | 420, 610 | | 800 |
| It returns | | 394, 590 | | 800 |

| Where the time goes | Calm, 125 ms | Paused, 125 ms | Calm, 50 ms | Withheld, 50 ms | 100,000 a second, 50 ms |
|---|---|---|---|---|---|
| The limit, counted as before | 170 | 170 | 170 | 210 | 180 |
| A height, in ms | 126 | 149 | 112 | 317 | 144 |
| *ms from the start of a build until half, 90% and all had:* | | | | | |
| The proposal sent | 26 | 25 | 28 | 55 | 82 |
| The proposal | 70, 84, 152 | 66, 82, 136 | 77, 85, 153 | 104, 130, 241 | 129, 143, 235 |
| Their prevote sent | 72, 102, 184 | 71, 103, 233 | 80, 98, 180 | 110, 199, 440 | 139, 179, 262 |
| Their precommit sent | 120, 134, 177 | 257, 275, 349 | 128, 137, 175 | 388, 441, 486 | 193, 207, 246 |
| The certificate | 166, 179, 313 | 364, 377, 472 | 174, 181, 314 | 502, 584, 683 | 242, 253, 363 |
| The height applied | 170, 185, 626 | 367, 381, 534 | 178, 189, 651 | 511, 601, 1,769 | 248, 272, 55,225 |
| The typical receipt's wait before its build | 128 | 178 | 126 | 2,169 | 154 |
| *The median machine's eight cores:* | | | | | |
| In programs | 12% | 12% | 13% | 13% | 26% |
| In the kernel | 14% | 14% | 16% | 15% | 21% |
| Waiting for the disk | 0.4% | 0.4% | 0.5% | 0.3% | 0.5% |
| Taken by the host | 9% | 11% | 8% | 7% | 8% |
| Idle otherwise | 64% | 63% | 63% | 65% | 45% |
| Last places held by machines that lost 15% or more | 94% | 78% | 77% | 38% | 90% |

The method is that of the first table.

## What follows

1. **The short interval hardly took effect.** Heights took 112 ms. With a third of the hosts slow, some validator nearly always lags, and proposers then lengthen heights for it. We took back the default of 50 ms.
2. **With a third paused, the slowest needed machine counts twice in each height,** once for each vote. The median validator prevotes at 71 ms and has the certificate at 364, where two trips take 80. Heights in flight keep the interval at 149 ms, but each still pays for both tails.
3. **Withholding is far worse than in the first table,** and the first thing to mend. Most of its wait passes before the build.
4. **At 100,000 a second the build takes 82 ms,** and one starved validator fell a minute behind.
5. Paused and killed validators took 30 and 51 s to rejoin in the first run, and several were still fetching skipped heights at the end of both.

## The causes

These come from the machines' logs and records. Times are seconds into the first run.

- **`withhold`.** The honest decided nothing from 90.3 to 95.1. The quorum needed one validator whose host took over half of its time, and which had trailed by 5 to 67 heights since its pause. Its last 24 heights took 6 s, and two of them 2.1 and 1.5 s with nothing to do.
  We infer that withholders held those requests: a model of the fetcher's scheduler with 31 of 99 peers silent has waits of up to 3.4 s. Three spare requests in place of one did not shorten its worst case.
  The next two heights then lost round 0, for 3 s more. Nothing shows that heights in flight caused the stall, but blocks did queue three deep, and the timeouts had grown with that queue.
- **`calm` and `paused`.** Without the starved generator their p99s are 424 and 1,025 ms. Proposers lengthened 183 of 223 heights in calm.
- **`waking`** has 2,060 ms without that generator too. Two woken validators led most heights for 3 s, and drew 650 complaints of batches left out. They probably cut without the lanes that they still lacked.
- **`busy`** has two spikes: the end of the rise, and one proposer whose builds took up to 470 ms. Otherwise each 2 s has a p99 of 505 to 735 ms.
- **The slow returns** are two starved validators. Most were level within 5 s of the pause, and 9 to 19 s of the kill.
- **The audit** probably ran out of time in `trial` itself, which sorts all rows once for each validator under the checker's lock. One such sort takes 1.2 s for 300,000 rows.

**A wrong guess.** Four validators on one machine had shown a calm p99 of 280 ms at 50 ms heights, and we expected 100 to follow.

## The second question

Did the mends of those causes work? They are one pacing rule in place of relief, a catch-up that gets past silent peers, woken validators that decline their turns, and a successor whose wait begins anew.
Each was ranked in fake time, on a model of the slow hosts. Only the real hosts can say whether that model was right, and whether 50 ms heights now take effect. The same cluster runs `onset.json` once more.

## The second answer

**The stall under withholding is gone and heights are short, but the run fails its limits, and `paused` is worse.** This is one run of 769b057b, for 119 core-hours, with a yardstick of 83 µs. It is the first of this size with a verdict from the mended audit, and it had no wrong answer.
The hosts were the worst so far. The median machine lost 13% of its time in calm, and several lost 55 to 70% throughout.

| In ms | p50, p99 | Limit | A height | Built | Half had prevoted, and the last had its result | Half had the certificate |
|---|---|---|---|---|---|---|
| Calm, 30,000 a second | 292, 450 | 350 | 68 | 27 | 77, 334 | 183 |
| A third paused | 1,020, 3,260 | 800 | 255 | 40 | 195, 464 | 551 |
| They wake | 306, 1,160 | 800 | 79 | 25 | 78, 385 | 185 |
| A third withholds | 570, 1,180 | 800 | 150 | 36 | 173, 315 | 381 |
| Calm, 100,000 a second | 400, 630 | 450 | 101 | 69 | 130, 707 | 262 |
| A region killed | 730, 1,500 | 800 | 190 | 111 | 237, 773 | 458 |
| It returns | 595, 1,170 | 800 | 152 | 95 | 183, 999 | 349 |

**Why the last were last.** On the worst machines, time spent computing and time taken by the host add up to about 90% in every phase. They had 1.8 to 2.7 cores, where the median machine used 3 in calm, its tunnels included.
One of them was among the last tenth in 92% of the heights of `paused`, when every vote needed it. So the limit under faults is the CPU that a validator needs at 30,000 a second, most of which does not grow with the rate.

**A wrong guess.** Those machines had lost only 13 to 39% while all their cores spun, just before the run. We first took the difference for the cost of waking a sleeping core. The sums above show plain starvation, probably because our own machines share hosts.

## The third question

Was `paused` worse because of those hosts, or because heights of 50 ms cost a starved voter more than heights of 125? That decides the default, and only a pair of runs on the same machines can tell.
The same cluster runs `onset.json` at 50 ms, and then its first four phases at 125. The build also has slow builders decline, cuts no third block behind a slow voter, and sends fewer packets.

## The third answer

**Short heights win in calm and lose twice as much under faults, so [heights now lengthen for any straggler](../decisions/pace.md#one-straggler-is-enough-after-all).** These are single runs of 95a8702c, one after the other, for 155 core-hours together, with a yardstick of 82 µs.
The median machine lost 9 to 12% of its time in calm, and the worst 50 to 70%. Neither run had a wrong answer. `trial` calls both "not run", since one generator was starved: in `return` of the first, and throughout the second.

| p50, p99 in ms | 50 ms | 125 ms | Limit |
|---|---|---|---|
| Calm, 30,000 a second | 272, 390 | 324, 565; the quiet generators had 464 to 535 | 350 |
| In flight as a third is paused | 268, 2,200 | 356, 710 | 1,200 |
| A third paused | 765, 2,680 | 605, 1,340 | 800 |
| They wake | 272, 1,780 | 338, 800 | 800 |
| A third withholds | 635, 2,640 | | 800 |
| Calm, 100,000 a second | 368, 595 | | 450 |
| A region killed | 760, 1,500 | | 800 |
| It returns | 590, 3,080 | | 800 |

| Where the time goes | Calm, 50 ms | Paused, 50 ms | Calm, 125 ms | Paused, 125 ms | 100,000 a second, 50 ms |
|---|---|---|---|---|---|
| The limit, counted as before | 170 | 170 | 170 | 170 | 180 |
| A height, in ms | 61 | 221 | 127 | 168 | 93 |
| *ms from the start of a build until half, 90% and all had:* | | | | | |
| The proposal sent | 18 | 30 | 30 | 27 | 60 |
| The proposal | 64, 76, 173 | 85, 95, 168 | 74, 93, 177 | 70, 87, 133 | 108, 128, 262 |
| Every application's result | 66, 88, 282 | 89, 114, 379 | 79, 121, 291 | 74, 104, 282 | 114, 217, 692 |
| Their precommit sent | 120, 133, 179 | 302, 316, 399 | 131, 149, 193 | 302, 320, 380 | 186, 207, 257 |
| The certificate | 168, 178, 350 | 416, 423, 500 | 181, 199, 453 | 416, 433, 459 | 242, 265, 655 |
| The height applied | 170, 183, 1,050 | 424, 434, 605 | 186, 208, 1,400 | 420, 440, 497 | 249, 359, 10,637 |
| A validator's CPU for each transaction, in µs | 69 | 52 | 56 | 48 | 35 |
| *The median running machine's eight cores:* | | | | | |
| In programs | 17% | 13% | 14% | 14% | 32% |
| In the kernel | 17% | 14% | 14% | 13% | 23% |
| Waiting for the disk | 0.7% | 0.4% | 0.5% | 0.4% | 0.7% |
| Taken by the host | 10% | 8% | 13% | 9% | 9% |
| Idle otherwise | 54% | 64% | 55% | 63% | 32% |

No height of `paused` lost a round in either run. At 50 ms, each 2 s of the pause had a p99 of 2,920 and 2,270 ms at first, and then mostly 700 to 1,400, as at 125 ms. Withholding began the same way, with 3,440 and 1,590.
It was over 2,000 again for the last 4 s. So short heights cost most at a fault's onset, presumably because the slow machines are furthest behind then.
In calm, 102 of the typical receipt's 272 ms pass before its build, 120 in the three trips after it, and 50 in the build, the votes and the quorum's tail.

## The fourth question

Does lengthening heights for any straggler keep the gain in calm and undo the loss under faults? And is the result better than ee4f8228 at all? Hosts differ by half from one cluster to the next, so no comparison so far is fair.
Both questions are about the slowest of 100 real machines, which one machine cannot show. The same cluster runs `onset.json` with this build, and then with the release.
It then runs `quarter-million.json`, which has not run since the door's mends, and which one machine cannot offer to 100 validators.

## The fourth answer

**This build beats the release by a fifth to a third in calm and under a pause, and a withholding third stalled it for nine seconds.** These are single runs, one after the other on the same machines, with a yardstick of 77 µs.
With `quarter-million.json` they took 268 core-hours, of which 20 went to a start that a slip in our script spoilt. The median machine lost 3 to 8% of its time, and the worst three 40 to 70%.
The run of c8097a9a has a verdict: no wrong answer, and limits missed. The release's found no wrong answer either, but its `trial` could not finish the audit at this size.

| p50, p99 in ms | ee4f8228 | c8097a9a | Limit |
|---|---|---|---|
| Calm, 30,000 a second | 342, 530 | 308, 432 | 350 |
| In flight as a third is paused | 348, 3,900 | 342, 650 | 1,200 |
| A third paused | 855, 1,810 | 550, 1,240 | 800 |
| They wake | 360, 1,075 | 316, 1,420 | 800 |
| A third withholds | 690, 1,640 | **7,300, 14,300** | 800 |
| Calm, 100,000 a second | 486, 775 | 370, 530 | 450 |
| A region killed | 755, 1,080 | 535, 975 | 800 |
| It returns | 615, 1,115 | 540, 1,150 | 800 |
| A validator's CPU for each transaction at 100,000 a second, in µs | 41 | 31 | |

- **Heights took 127 ms throughout the calm,** since some host always lagged. So on such hosts the rule costs what short heights had gained in calm, about 40 ms of the p99, and undoes their loss at a pause's onset.
- **`withhold`.** The quorum needed a validator whose host took 64% of its time, and had just frozen it for 2.4 s. It had every certificate, but its replay stood idle twice for 3 s while nothing committed. Once it was level, the long timeouts of round 3 cost 1.6 s more.
  We first blamed its wait for the lanes. A scene in fake time showed [the pull scheduler's single spare copy](../decisions/pull-scheduler.md), which sat at a silent peer.
- **`paused`** has its p99 from two seconds in which one starved and needed host took up to 0.8 s to execute a height.
- **`waking`** has its p99 from two heights. Two such hosts took 0.7 s for them, just as 30 woken validators began to fetch.

**`quarter-million.json` fails.** The network settled 208,000 a second, at 22 µs each. Heights then held about 120,000 transactions and took 500 ms to build, so the proposer's serial build is the limit, at 4 µs a transaction.
The rest was refused as overload: a tenth of `peak` went unanswered, and its median wait was 2.3 s. With a region killed the network settled 99,000. It never halted.
The run has no verdict, since generators fell behind under the retries and their checker did not reach the last heights. It found no wrong answer up to there.

## The fifth question

Is the stall under withholding gone on real starved hosts? Its cause was inferred from one machine's steps and mended in fake time. The same cluster runs `onset.json` with the mend.

And what does `national.json` do at its full size? One validator with 20 million accounts settles 68,000 to 94,000 of its 100,000 payments a second, so we expect it to miss its limits.
But only 100 machines show whether every answer stays right when real payments, a paged state, a backlog, faults and a wipe meet. If the backlog leaves it without a verdict, it runs once more at a rate that the machines can carry.

## The fifth answer

**The stall under withholding is not gone, and `national.json` collapses.** The three runs took 303 core-hours, which nearly ended the budget, so `bad-day.json` never ran on 100 machines. None had a wrong answer, and none has a verdict.
[The performance page](../../docs/performance.md#100-validators) has the figures of both runs of `onset.json`. The median machine lost 11 to 14% of its time in calm.

### The first run of `onset.json`, at edc24b40

- **We gave the start too little notice,** and one starved validator missed it. With its 0.8% of the power and the withholders' 32.6%, over a third was out, so the chain rightly stood for 16 s. That phase tests nothing.
- **`paused` had a p99 of 6,550 ms,** since [a host's pause had passed for a stalled copy](../bugs/consensus/overlap.md#a-hosts-pause-passed-for-a-stall). We mended that at once.

### `national.json`, at edc24b40

It ran with `--state-memory-mib 3072`, since the default [settles only 40,000 a second](national-on-one-machine.md). The slowest machine needed 140 s to prepare its 20 million accounts.

| Phase | Settled a second | p50 in s | Answered | A build, in ms | A height, in ms | CPU, µs a transaction |
|---|---|---|---|---|---|---|
| Calm | 77,000 | 4.7 | 79% | 368 | 588 | 50 |
| A third paused | 2,900 | never | 41% | 2 | 2,854 | 475 |
| They wake | 44,000 | never | 38% | 1,092 | 1,251 | 97 |
| A third withholds | 56,000 | 27 | 61% | 689 | 999 | 78 |
| An application stalls | 55,000 | never | 50% | 704 | 941 | 82 |
| A validator is wiped | 56,000 | 22 | 71% | 993 | 1,176 | 82 |

It missed every limit from the start. A real payment costs 50 to 80 µs, so the rate needs five to eight of a validator's eight cores, and the starved machines did not have them. The last of them was 11 s behind in calm, and the pause made the quorum wait for them.
The door refused the excess, and clients gave up after their last attempt. The wiped validator rejoined after 88 s.

Generators fell behind in two phases, and lookups of old receipts timed out in the audit. Either denies a verdict, so we ended the audit after 160 s and spent the rest of the budget on the main job. The run at a lower rate was not made.

### The second run of `onset.json`, at df6871da

No build was cautious, and the kill and its return met their limits. `paused` had 1,710 ms, with every vote waiting for a starved machine.

**`withhold` stood for 12.8 s at one height.** The quorum needed a validator whose host took 68% of its time, and which was 57 heights behind. It began a jump 2 s into the halt, and was whole at the tip after 4.
It then needed 7.5 s more to prevote, and logged that the proposal's data was still being fetched.

**A wrong guess.** We took the first stall's cause, which a scene in fake time had reproduced, for the only one. The common condition is a starved validator that is seconds behind when a fault makes it needed. Three earlier builds had 8,850, 1,180 and 2,640 ms in this phase.
The release has it less often, probably since its starved voters skip signatures and so trail less.
