# The bad day on 100 machines, after terms and holdings

## The question

Do terms, vouching, holdings and the small first cut end the collapse on real machines, and which phase is then the worst?
One machine cannot tell. It carries 13 validators at this rate, and the collapse needs 100 lanes, 99 connections a node, and hosts that steal time.
The rig in fake time has no disks, TCP, bundles or real applications.

The smallest cluster that answers it is 100 validators of four cores and one generator in each of the four regions. The same machines then run be37683's `warmup,paused,withhold`.

## The runs

Commit 8310d35e had terms, vouching, holdings, the small first cut, deputies and shared packets, but not the leap. The yardstick was 62 µs.
The median machine lost 2 to 4% of its time to other tenants, and the worst three 20 to 46%. The network's tunnels took 0.55 of a core on each, and the trial's own relay 0.27.
Each figure is from one run at 30,000 a second with the shipped client. No run broke a rule, and the whole bad day answered every request.

| Phase of the whole `bad-day.json` | p50 | p99 | Attempts | ms a height | be37683's p99, on other machines |
|---|---|---|---|---|---|
| `warmup` | 875 | 1,840 | 1.07 | 366 | 1,620 |
| `shared`, bystanders | | 1,930 | 1.06 | 280 | 1,990 |
| `local` | 635 | 1,310 | 1.05 | 266 | 1,790 |
| `paused` | 7,600 | **26,800** | 1.87 | 1,363 | 54,500 |
| `waking` | 1,880 | 7,750 | 1.25 | 714 | 41,200 |
| `power` | 1,700 | 6,300 | 1.18 | 675 | 44,000 |
| `rebooting` | 995 | 2,520 | 1.04 | 431 | 31,200 |
| `slow_links` | 1,400 | 2,210 | 1.05 | 555 | 6,100 |
| `together` | 645 | 990 | 1.04 | 266 | 1,740 |
| `equivocate` | 595 | 1,195 | 1.04 | 271 | 2,780 |
| `withhold` | 1,165 | 2,540 | 1.11 | 532 | 4,160 |
| `inject` | 1,280 | 3,780 | 1.23 | 462 | 4,220 |
| `lie` | 655 | 1,460 | 1.05 | 274 | 2,210 |
| `after` | 545 | 970 | 1.04 | 225 | |

The backlog after `no_quorum` drained at 42,000 to 59,000 a second. A third was back 27 s after its pause, 129 s after its power cut and 36 s after its kill. A calm validator sent 6,500 packets a second, and held up to 5.2 GiB.

Then both builds ran `--only warmup,paused,withhold` on the same machines. That has no hooks for spikes and no loop devices, and the paused third wakes just as another third begins to withhold.

| | be37683 | 8310d35e |
|---|---|---|
| `warmup`: p50, p99 | 486, 2,900 | 515, 1,790 |
| `paused`: p50 | 1,130 | 690 |
| `paused`: one generator's p99 in each 5 s | 3,420, 1,780, 2,680, 1,430, 1,610, 1,155 | 2,010, 1,240, 840, 1,170, 1,245, 725 |
| `paused`: p99, which includes what the next phase stranded | 10,900 | 11,100 |
| `withhold`: p99 | 22,500 | **27,800** |
| CPU a transaction in `paused`, µs | 52 | 46 |

## The answer

**The collapse is not ended.** Whether it comes turns on the worst machine at the onset, which is why the two runs of one build differ twentyfold.

- In the whole run, validator 52 had lost a third of its time and was over 19 heights behind when its vote became necessary. Nothing settled for 5 s. It then managed about 33,000 a second, so the backlog stayed.
- Bundles starved meanwhile: with builds back to back, an application that had been left out once never caught up.
- When the quorum needs validators that are still returning, their return sets the wait. That is the leap's job.
- Calm votes took 140 to 160 ms against a floor of 90, and a build 15 µs a transaction against 3.7 on idle cores. The machines were 45% idle with a load of 10, so work comes in bursts.
- Of the node's CPU, signatures took 27%, reading the mesh 16%, and Go's scheduler 11%.

**A wrong guess.** The rig in fake time had these faults at about 2 s. It does not charge for wake-ups or fresh pages, and its starved machines begin a fault at the tip.

The three runs took 142 core-hours.

## The second question

Since then a returning or trailing copy leaps, a needed voter waits at its own machine's pace, and the rig has both collapses. Do they still come on real machines?
The rig guessed wrongly once, so only the same cluster can tell: 100 validators of four cores and four generators, for one whole bad day.

## The second answer

**They still come.** Commit abfa9df6 ran the whole bad day once, on other machines, with a yardstick of 61 µs. The median machine lost 1 to 5% of its time, and the worst three of a phase 9 to 63%.
It broke no rule and answered every request, in at most 1.44 attempts outside `no_quorum`. It took 89 core-hours.

| p99 in ms | be37683 | 8310d35e | abfa9df6 | Its ms a height |
|---|---|---|---|---|
| `warmup` | 1,620 | 1,840 | 985 | 197 |
| `shared`, bystanders | 1,990 | 1,930 | 900 | 191 |
| `local` | 1,790 | 1,310 | 830 | 219 |
| `paused` | 54,500 | 26,800 | 3,980 | 681 |
| `waking` | 41,200 | 7,750 | 4,980 | 370 |
| `power` | 44,000 | 6,300 | **23,600** | 1,048 |
| `rebooting` | 31,200 | 2,520 | 5,100 | 625 |
| `slow_links` | 6,100 | 2,210 | 2,070 | 463 |
| `together` | 1,740 | 990 | 1,320 | 285 |
| `equivocate` | 2,780 | 1,195 | 1,030 | 208 |
| `withhold` | 4,160 | 2,540 | **23,700** | 1,041 |
| `inject` | 4,220 | 3,780 | 2,660 | 325 |
| `lie` | 2,210 | 1,460 | 4,880 | 280 |

The three columns are from three sets of machines, so no difference between them is a measured gain or loss.

- In `power` the median was 4 s, and the tail was bundles: 1,056 settled a second, of 1,800.
- In `withhold` only 24 heights committed in 25 s, and 22,900 transactions a second.
- The last of a third rejoined 24.5 s after its pause, 59.5 s after its power cut and 107 s after its kill.
- The backlog after `no_quorum` drained at 42,000 a second. A validator held up to 5.2 GiB.

[The two collapses](withhold-and-power.md) and [the slow returns](returns-on-hundred-machines.md) have their own accounts, with mends that have not run on these machines.
A bug in `trial` also stalled every application for 9 s at each start, which taints `rebooting` and the times to rejoin.

## be37683 at other rates

One run each, on 100 four-core machines. At 6,000 a second the p99 was 635 in `warmup`, 1,390 in `paused`, 1,370 in `waking`, 1,870 in `power`, 1,770 in `rebooting`, 1,940 in `withhold`, 755 in `inject` and 640 in `lie`.
A calm validator used 1.1 cores at that rate and 1.7 at 30,000, and its whole machine 1.8 and 2.6.

| Calm, `--client even`, offered tx/s | 30,000 | 45,000 | 60,000 | 75,000 | 100,000 |
|---|---|---|---|---|---|
| p99 after each step's first 3 s | 1,075 | 2,600 | 3,440 | over 1% unanswered | the same |
| Settled a second | 30,000 | 42,900 | 57,100 | 53,900 | 50,500 |

The generator was late in the last two steps.

## The third question

Slow machines now pass their turns, a return costs its peers a tenth as much, and the door has shares. Do the collapses still come, and does the door take a fault for overload?
The rig in fake time has missed both collapses before, so this takes the same cluster again: 100 validators of four cores and four generators, for one whole bad day.

## The third answer

**This run did not collapse.** Commit c2e09d58, with charges on, ran once on other machines with a yardstick of 61 µs. The median machine lost 1 to 4% of its time, and the worst validator of a phase 22 to 58%.
It broke no rule and answered every request, in at most 1.17 attempts outside `no_quorum`. It took 88 core-hours. Earlier collapses turned on the worst machine at a fault's onset, so one run cannot rule them out.

| | p50 | p99 | ms a height | abfa9df6's p99, on other machines |
|---|---|---|---|---|
| `warmup` | 510 | 885 | 192 | 985 |
| `paused` | 640 | 1,460 | 286 | 3,980 |
| `waking` | 490 | **1,710** | 222 | 4,980 |
| `power` | 705 | 1,170 | 320 | 23,600 |
| `rebooting` | 520 | **1,640** | 225 | 5,100 |
| `slow_links` | 590 | **1,710** | 269 | 2,070 |
| `backlog`, after 8 s | | **3,680** | 305 | |
| `withhold` | 715 | **1,570** | 294 | 23,700 |
| `inject` | 515 | 865 | 207 | 2,660 |
| `lie` | 492 | 850 | 192 | 4,880 |
| `after`, after 10 s | | 630 | 180 | |

- The goal for these machines is 1,500 in every phase that has a limit, and 500 when calm. What was sent in the two seconds before the power cut had 2,170.
- In `waking` and `rebooting` one stretch of 5 s was slow, with 9 and 12 heights. So a return still costs the others something.
- The backlog drained at 40,000 a second in its first 5 s and 60,000 in the next, by one generator's count, with heights of 0.7 s.
- A calm validator used 51 µs a transaction, where it had used 53 to 57.
