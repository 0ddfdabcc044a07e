# Stalls everywhere, and proposers on slow links

**Problem.** In [the fourth run on eight cores](../runs/eight-cores.md) the bystanders of an application that stalls everywhere had a p99 of 1,015 ms, against a limit of 700.
With a quarter on slow links the p99 was 1,750, where the first run had 645 on quicker machines. **No figure below is from real machines**, and all are in ms.

## Kept: three waits after a stall

| Wait | Change | Before | After |
|---|---|---|---|
| Voters refuse a deputy's proposal whose application is stuck | They give up early until a round has failed, and not only in round 0 | 300 | at most 220 |
| The next proposer waits for that application, at 2 heights of 8 | It leaves it out after the first failure, and not only in round 1 | 280 | 0 |
| The longest build after the stall, which needs a quorum's reports | Those leave at once, and wait for no vote to ride on | 405 | at most 100 |

The first two are from `TestAStallBehindADeputysProposalCostsNoMore`. Both rules went by the round's number, so a passed turn put them out of use.
The third is from `TestAfterAStallEverywhereReportsWaitForNoVote`. From 16 validators a report [waits up to 200 ms for a vote](packets.md), and no vote comes while the proposer waits for the report.

A prompt report can overtake an older one, which then marks its sender as late again until its next, at most 500 ms on. That only changes what proposers offer.

The bad day in fake time has one application, and so no bystanders. **What the three gain in the p99 is not measured.** It shows only that they cost nothing beyond the noise elsewhere:

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 16 -among 100 -packet 500us -steal 1.2 -seconds 25 -fault F -seed N

| Median p99, and the range | Seeds | Before | After |
|---|---|---|---|
| `paused` | 18 | 1,474 (1,201 to 2,457) | 1,502 (974 to 2,255) |
| `withhold` | 6 | 1,382 (1,257 to 2,078) | 1,421 (1,334 to 2,404) |

## Not kept: passing a distant proposer

The roll call allows an answer 50 ms and three trips, and the trip is half of what recent decisions took. So slow voters lengthen it, until a proposer whose messages take 200 ms longer seems present.
[The patch](stalls-and-slow-links-distant.patch) leaves a term to its deputy after two answers in a row with under a trip to spare. In its test such a proposer then builds nothing, where it took about 425 ms for a height.

Under `-fault distant`, which has the delay and no loss, it gained nothing. The roll call nearly always passes those proposers already.

| Machines | Seeds | Median p99 without | With | Heights that they built, without and with |
|---|---|---|---|---|
| As above | 6 | 901 (820 to 981) | 928 (854 to 1,587) | 3, 4 |
| With `-day 28 -steal 1.5 -stall 20ms` | 6 | 1,195 (962 to 1,788) | 1,247 (1,015 to 1,906) | 11, 1 |
| The same with `-slowness 0.55` | 6 | 784 (733 to 851) | 755 (738 to 861) | 0, 2 |

The run with 1,788 had eight of those eleven heights, so the case exists, and may be what the real machines met. But the patch's worst runs were no better. The cause of the 1,750 is not established.

With `-day 100 -slowness 0.7 -steal 1.5 -stall 20ms` and no patch, three seeds had 770, 821 and 808, and no distant proposer built a height.
The three runs with the patch died unfinished, when the machine was short of memory. **Such a run grows to 15 GB or more** with `GOGC=200`, and we had started six at once.

## What `paused` waits for

These are means on the machine that loses 54% of its time, over two runs of the command above.

| | 156 heights under 500 ms | 12 longer ones |
|---|---|---|
| Until it begins to verify | 66 | 164 |
| It applies the height below | 30 | 100 |
| It waits for batches, or for others to vouch | 29 | 36 |
| It waits for its own results | 10 | 166 |
| The two votes | 134 | 175 |

Over half of what a long height adds is that machine's own execution. Three guesses at a rule that holds it up were wrong, or too small to show. The noise is about a fifth.

| Guess | Result |
|---|---|
| It gives up running ahead, when its copy is 50 ms from the base. | That never happened in the run that we traced. |
| It returns to checking signatures too soon: let any vouched block keep a very slow machine off them. | 1,515 in six seeds, against 1,502 in 18 |
| The same: let it try to keep up after 60 s, and not 3. | 1,385 in six seeds |
