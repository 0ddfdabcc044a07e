# What set the p99 of a bad day

## The problem

On the target rig (100 four-core validators, 80 ms apart), at 7a313e5, `local` had a p99 of 935 ms against a limit of 800, and `slow_links` 1,300 against 1,000. Heights took 188 and 236 ms, and 223 in `lie`, where 156 were usual in that run.
The p99 of 25 s is their worst quarter of a second, so we first cut each phase into half seconds, and counted its rounds.

| Phase | Heights | Rounds | What the record showed |
|---|---|---|---|
| `local` | 132 | 133 | One height of 800 ms was the whole miss. Most other seconds had a p99 of 600 to 750, which was often 100 above their p95. |
| `slow_links` | 106 | 134 | Four episodes of 1.1 to 1.7 s. In the last a slow validator's proposal was taken up, and voters waited for its transcript. The first overlapped validators that were still catching up. |
| `lie` | 111 | 160 | Liars falsify the roll call too, so a third of the turns were passed. The phase also began with the backlog of the one before. |

The long height of `local` had a first round without a proposal. One machine ran that whole phase several times slower than the rest, and took over 256 ms for one of its two builds. That it was the proposer is a guess.
**Nothing here makes such a round cheaper**, and one of them is enough to miss a limit of 800 ms.

## A copy that has stalled

A third of the proposers had some stalled copy. Their segments took 120 to 135 ms in place of 15, since they waited for the reports of others.

| Option | Costs | Verdict |
|---|---|---|
| Wait for the reports. | Everyone 105 ms at that height. | Kept for when those applications have most of the singles. |
| Pass the turn. | Everyone a trip or a build, whichever is longer. By the heights of `lie` on 28 validators, that is about 55 ms. | Not built. It also needs a rule for a stall on every validator. |
| **Leave the application to the next proposer.** | Its own users a height. | Chosen. No round can fail by it. |

Three transactions in a hundred enter at a validator whose copy of their application has stalled, so those are the tail. That validator gave its copy 100 ms at every height before it asked a peer for the results.
It now gives none to a copy that still owes the height below.

The tests are `TestAProposerWhoseCopyTrailsKeepsNoBystanderWaiting`, `TestAProposerWaitsForReportsIfItsTrailingCopiesHaveMostOfTheWork` and `TestResultsAreFetchedAtOnceForACopyThatTrails`.

## Slow links

In fake time every pair of engines had been one trip apart, and slow proposers cost one trip each. With four regions and 8 ms of jitter they cost 100 ms more. A validator that sends 200 ms late answers
its own region within the wait of 50 ms + 3T, once T is over 50 ms. So that region does not pass it, and a quorum needs the passes of other slow validators. Those came after the round had opened, and sometimes after the proposal.

`TestFigures` can now run with `-regions 4`. With 28 engines, of which 7 send 200 ms late and lose 2%, two draws gave:

| The roll is called | p99, ms | Heights in 26 s |
|---|---|---|
| A height ahead | 596; 668 | 146; 136 |
| And for one round of the height above | 523; 550 | 156; 157 |
| And for two | 508; 536 | 157; 158 |
| For four rounds of three heights | 485; 507 | 158; 159 |
| **For two rounds of the height above, and every absent turn is passed** | 477; 491 | 158; 159 |

The last row removes a rule. A validator used to pass a turn only if it had passed all before it in that height, which saved a message. But when two slow proposers came in a row, the region of the first then held back its passes for the second, and a height took up to 680 ms.
`TestInRegionsNoRoundWaitsForAnAbsentProposer` fails without either change. With a whole third on lossy links, a quorum needs most of their passes, and a lost packet still costs that round its 280 ms.

A shorter wait for the answer would have cured this workload, and only moved the delays at which regions disagree. A lower quorum of passes would let the faulty and the slow fail honest rounds.

## Passed turns

A cut took every earlier round for a failure, so from the third round it kept to batches that were 200 ms old. With a third absent, that is one height in nine, and its newest transactions waited for another.
Passed turns no longer count for that (`TestAPassedTurnDoesNotCountAsAFailedRound`). This was found by reading, and has no measurement of its own.

## Waits that grow with the backlog

W is 8 µs for each transaction of the cut, and the wait for a proposal is 3.75 W and some trips. So each silent proposer leaves a backlog that makes the next one dearer, up to 3 s at a full cut. The roll call finds a dead, paused or slow
proposer whatever W is. What is left is one that answers and then wastes its turn.

We compared the options in a throwaway model, **not on engines or machines**: 30,000 tx/s, a height of 75 ms and 15 µs a transaction, a third of the turns silent, and the medians of 400 runs.

| Option | p99, s | Longest height, s | Runs with one over 10 s | Verdict |
|---|---|---|---|---|
| As it was | 9.7 | 8.5 | 25% | |
| Cuts of 32,500 at most | 10.7 | 4.7 | 8% | Lost. A backlog drains a sixth more slowly, with or without a fault. |
| Half the margin on the cut's work | 6.4 | 5.5 | 11% | Not built. On slower machines it would leave a large height no time for its bundles. It is worth measuring. |
| **W follows the round's own cut** | 8.9 | 6.7 | 6% | Chosen, since it costs nothing. |
| No growth at all, if that could be had | 3.8 | 2.9 | 1% | |

Cuts already halved from the third round on, but every round's waits were those of the first round's cut. `TestTheWorkOfARoundIsThatOfItsOwnCut` guards that they now halve too.
The size goes by the round's number and not by its failures, since the faulty can show a pass to some and not to others, and voters would then wait less than an honest proposer needs.

Waiting longer only for a proposer that has announced its cut would not help: the faulty can announce one. **So the waits of a height's first rounds still grow with the backlog**, and a third that wastes its turns under full load
costs several times what [proposers.md](proposers.md) found without load.

## Wrong guesses

- That stalled proposers caused the miss of `local`. They caused its long heights, and one failed round the miss.
- That liars who vote and propose correctly cost no rounds.
