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
