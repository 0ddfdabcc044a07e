# Terms, vouching, and what a failed round costs

**Problem.** On 100 machines at 30,000 a second, pausing a third took the p99 to 54 s while the median machine was a third idle.
Each proposer had to receive and verify the height below before it built, and a build takes about half of real time, so every delay doubled.
A voter that had lost half its cores voted nil for want of signatures, which lost every round. And the wait for a proposal grew with the backlog.

Figures are in ms. Unless it says otherwise, each is the p99 of one run of `TestBadDay` in fake time, and a cell has one for each seed.
A run is not repeatable to the digit, so trust only large differences. *Quick* is `-slowness 0.55 -steal 0.1`. With few validators the rig is harsher than with 100, since the worst machines stay as bad.

## Terms

| Heights in a term (19 validators, calm, `-slowness 1.3 -steal 0.3`, 15 s) | 1 | 4 | **8** | 32 |
|---|---|---|---|---|
| Heights decided | 72, 54, 79 | 83, 82, 82 | 89, 85, 89 | 89, 90, 90 |
| p50 | 454, 576, 429 | 455, 455, 448 | 435, 441, 434 | 434, 438, 429 |
| p99 | 681, 869, 612 | 806, 835, 863 | 639, 1,293, 763 | 729, 639, 666 |

Eight heights give the whole gain in pace and median. Longer terms would lower the p99, which the changes of proposer set, but only a term's end stops a proposer that leaves out one bundle among others, and that must come within 2 s.
Terms of one height did better here than in the prototypes at 100 validators (940 against 590), partly because slow machines now decline theirs.

## Vouching

A third is paused, and one of the rest checks under half of the signatures (`-day 13 -fault lame`, 10 s). Without vouching: 10,955 and 9,110, with 17 honest rounds lost each. With it: 698 and 691.
A third seed says nothing, since it left one region of clients without a validator.

The longer wait was at first only for data. With 100 validators and `-steal 1.2`, the needed voter then refused a block, it seems for its late results, the application was left out of every other height, and `paused` had 3,100.
It now waits for results too, as long as its own pace explains. With 22 validators, honest refusals went from 1, 0, 1 to none. The p99 did not clearly move: 2,770, 1,777, 1,758 against 2,564, 2,684, 1,731.

Not built: vouching for any voter that lags, and not only one that is behind with signatures. On real machines the slowest needed voter spent 38% of its node's time on them.
But it must check them a minute later all the same, so a machine that is always slow would gain nothing.

## The small first cut, and steps

Two silent proposers come in a row (31 validators, `-steal 0.6 -leaders 2`, 6 s). In the second seed chance added a third. Each row adds to the one above.

| | p99 | Longest height |
|---|---|---|
| Terms and vouching | 3,398; 6,899 | 2,987; 4,471 |
| After a failed round the cut is the usual one, and the waits follow it | 2,586; 5,345 | 1,584; 2,454 |
| The wait for locks overlaps that for the proposal | 2,355; 4,827 | 1,412; 2,207 |
| **Other cuts take 25,000 at most** | **2,140; 3,663** | 1,397; 2,030 |
| The same with 15,000 | 5,735; 6,760 | |

The prototype that bounded every cut had lost rounds, and the advice was not to. Its waits followed the usual cut while its cuts were three times that. With waits that follow the bound, no round is lost.
The last row failed for a reason that also touched the one above: voters took what a small cut had no room for as left out, and deposed honest proposers. They now go by the step. The row was not run again.

## Draining

`-fault outage` cuts off half for 4 s. Steps of about 29,000 then take 300 to 440 ms each, since the next is built while one is voted on. Three things stood in the way.

- **The second build began late,** as if it were as small as the first. It now goes by the work that waits.
- **After an outage everyone is behind with signatures,** so every proposer declined, and each height had a cold start. One that has a full step to cut no longer declines. Honest rounds lost with 7 validators: 9, 12, 2 before and 0, 2, 2 after.
- **The rig itself:** a lost call hung for 10 s, where the mesh gives up after 3, and the lanes took that for a thin link.

Six seeds of 7 validators then drained at 69,000 to 95,000 a second, from the first large cut to the last. A first measure, of receipts in the two seconds after the return, read 28,000 to 59,000: it counted the pipeline's refill, and time in which clients had yet to send again.
The test goes by the median step. **On 100 real machines a backlog drained at only 42,000 to 59,000,** since a transaction costs more there than the rig charges.

## Deputies

A third answers the roll call and never proposes (31 quick validators, 20 s).

| Terms and vouching | Small first cut and steps | **And deputies** |
|---|---|---|
| 2,162; 2,289; 3,856 | 1,360; 1,447; 1,981 | **938; 968; 949** |

With 20 terms in a run, the p99 is the worst run of faulty proposers. Giving the second place to the last builder leaves runs of one. It adds nothing to the faulty's share, since the first place is still drawn.

**That misses 800.** One silent proposer costs about 450 for its wait, 90 for the nil votes and 135 for the successor. Two changes would save a trip each, and were not built: sending a pass a trip before the timeout, and counting the wait from the early build's start.
Passing a proposer whose notice is late would bring the rig's fault to about 620, but an adversary would simply send the notice.

## Lagging

In calm, the p99 of 100 validators with `-steal 1.2` was 859, 1,230 and 1,990. The worst came from one term of a machine that lost a third of its time: two slow heights, and then 1,307 ms for the change.
Such a machine can tell beforehand. Of 32 verifications, those that lost 54, 45, 39 and 34% were outrun 19, 10, 9 and 8 times. Those that lost under 14% were once at most.

With 40 validators, 16 s: 781, 986, 878 without the rule, and 831, 895, 631 with it. In the first seed no slow machine drew a term. The rest of that p99 is probably clients of starved validators.

Two first versions failed. Without a least delay, on quick links someone is last at every height, and all declined. And ending a deputy's run by complaints cost slow heights in mid-term, so the lagging now simply stop declining after 4 s.
A siege then showed that a third could make its victims lag by keeping batches from them, and so take more terms. One that has lately fetched no longer declines.

## Framing

With holdings, a withholding third can have a batch cleared just after a cut, and the proposer then deposed itself. It no longer judges itself by batches.
With 31 validators and `-fault withhold -steal 0.7`: 1,816, 1,482, 2,605 before, and 1,430, 1,524, 1,651 after. A quorum can still be misled, which costs two trips and fails no round.

## Bundles that starved within a term

On 100 machines with a third paused, proposers left the ledger out at 20 of 23 heights, and its bundles waited for 34 s. An application that is behind settles only the segments that a quorum has reported, and the quick ones behind those.
A proposer that builds at once on its own megablock never finds the newest run, and the slowest needed voter reports it a height late. So the application stayed a height behind for good.
The newest may now be unfinished, if it is in time so far. A test shows that, but it has not been run on real machines again. The rig has no bundles, and could not have found it.

## What consensus costs in messages

At 100 validators and 7.3 heights a second, each validator must send two votes to 99 others: 1,450 messages a second, and as many acknowledgements while each direction has its own connection.
It must check 134 signatures a height, which is 8 ms, or 0.06 cores. `BenchmarkHeights` took 28 ms a height on a crowded machine: a quarter was signatures, and a sixth CometBFT's state machine.
On real machines votes were 880 of 3,340 writes a second, and the engine about 11% of the node.

| Idea | Would save | Verdict |
|---|---|---|
| Remembering who has each turn | 2.3% of a real node | Built |
| Calling only proposers that have not just voted | 3% of the engine's messages | No: a paused proposer would be found 65 ms later |
| Not checking prevotes that come after the polka | 0.015 cores | No |
| A proposal without the last commit | About 10 of its 15 KB, and 50 packets a second | Not at 100 validators, and it needs a core of our own |

So the engine's packets are at their floor for votes from all to all, and the rest must share them. The roll call stays whole: it is what finds a paused proposer in 200 ms and not 450.

## On real processes

One 32-core machine, every answer checked, one run each. With 7 validators of 3 cores at 10,000 a second, and only some phases of bad-day.json and scattered.json:
calm 386 and 560, `paused` 456, `waking` 452, `withhold` 805, `inject` 410, and `backlog` 394 after its first 8 s.

**starved.json failed** in all three runs, with 51,000, 11,850 and 3,320. In the first two the host took 12% of the time at first. Even its calm phase took 3,500 or more, where be37683 had 580 on another day.
A validator of 13 spent 57 µs a transaction of the 66 that it has. The starved one has 33. In a like run of 7 validators, its node spent 27% of its time admitting its own clients' transactions. No rule of rounds helps a needed voter that cannot execute the load.
