# One budget for a round

The budget stands. The bench, which this entry sets beside it, has since been replaced by [a draw and a roll call](proposers.md).
The bound of 20 s on a wait [now rises](../bugs/consensus/waits-that-never-grew.md) in very late rounds.

## The problem

On the target rig (100 four-core validators, 80 ms apart) a calm height takes 150 ms, and a round that failed took 1.4 to 2.5 s. The waits were constants, chosen for the largest
megablock on the slowest machine: 1,400 ms for a proposal, 800 for prevotes, 200 for precommits. [Probation](probation.md) had added a second, brief set.
The executor had its own: 600 ms for an application in the first round, and 1,300 for a vote. Nothing tied one to another, so a proposer
that waited out two applications in turn missed the voters' wait and lost its round.

## Options

| Option | For | Against |
|---|---|---|
| Smaller constants | Simple. | Right for one network and one load. A full cut after a stall fails its first rounds, which makes the next cut larger. |
| Usual and brief waits, by the proposer's record | Built before. | Each validator's first bad turn costs the whole wait, and there are 33 of them. |
| A multiple of the last rounds' duration | One measure. | A calm round says nothing about the backlog that is waiting now. |
| **A trip and the work, measured apart** | A trip is the network's, and the work is known from the lanes before the round opens. | Two nodes measure differently. |

Only the last was built. [docs/design/rounds.md](../../docs/design/rounds.md) has the timeline. A voter allows for a proposer whose measures are a quarter higher than
its own, and a property test shows that the deadline and a trip then fit in the wait. The proposer is handed its deadline, and leaves out what is late.
Probation is gone, since every wait is now about as short as its brief ones.

## What it changed

16 four-core virtual machines in 4 regions at 30,000 tx/s, the Byzantine and link phases of `workloads/bad-day.json`, with the shipped client.
One run each, before the [bench](bench.md) and the [blame table](blame.md). The p99 is in ms.

| Phase | Constants and probation | Budget |
|---|---|---|
| `slow_links` | 1,245 | 1,690 |
| `equivocate` | 1,600 | 1,340 |
| `withhold` | 2,960 | 1,750 |
| `inject` | 1,480 | 1,610 |
| `lie` | 525 | 1,020 |
| `after` | 402 | 440 |

**We expected every row to improve, and three got worse.** With probation a known offender cost 300 ms a turn. With the budget alone it costs 445 ms
and more at every turn, so the budget needs the bench beside it.

A proposer on a slow link is the worst case for short waits: it is present, is waited for in full, and then loses its round anyway. So in `022c099`
a voter waited only for a proposer whose vote in the round before had arrived. With that and the bench, `slow_links` had a p99 of 965 ms on 100 validators.
But a faulty proposer decides who votes late, and could [frame the next one](bench.md). The rule was withdrawn.

## What went wrong

- **The measure of work fed on itself.** It follows how long proposals take, for the sake of slow machines. But a build includes its own waits. A run of
  proposers that each used all their time drove it to its bound, and a silent proposer then cost 7.8 s. It is now believed only up to twice what the waiting
  transactions should take, plus 100 ms.
- **The wait for locks stopped growing** when the longest wait reached 20 s, since one factor scales them all. On a slow enough network a late lock would
  then never reach the next proposer, which the [argument for termination](termination.md) needs. It now grows to the bound by itself.
- **Links that turned slow at once took minutes to learn.** [The simulation](simulation.md) raised every link from a few milliseconds to nearly a second. Each of the next eight heights
  then took 20 to 45 s, since the median turned only after them, and the roll call made that 17 to 22 rounds a height: every proposer looked absent until Answer had grown twelvefold.
  Answer now doubles, and a height counts once more for each late round. The third height is then decided in its first round. A faulty third brings about a late round at 1 height in 81.
- **Waits that grow alike never catch up with each other.** The next section has that.

Waits at first grew from the third round. They now grow from the fifth, since a faulty third [has three rounds in a row](proposers.md) too often.

## Validators whose measures differ

In seed 163700 of the simulation one validator had slow links, and every quorum needed it. It got each proposal late and the decision soon after, so it measured a short trip. The other two waited for its votes,
and measured one several times as long. As proposers they waited for locks for longer than it waited for their proposals. One factor scaled both waits, so that stayed so for minutes. A build can be late in the same way.

| Option | Verdict |
|---|---|
| Double Proposal from the fifth round (`0fa9253`) | Withdrawn. A silent third kept honest builders out for over 10 s once an hour, and four seeds failed. |
| Grow it eightfold from the ninth (`ee4d926`) | Withdrawn. In two seeds no honest validator signed for 45 s. |
| Exchange the measures, and take quantiles | Not built. It would hold from the first round, but needs a message from all to all. |
| Ignore the measures in late rounds | Not built. A third that is absent brings the fifth round at 1 height in 81, and its build would be too short for a backlog. |
| A common allowance, within which the proposer's times grow (`2fada8c`) | It ends every such stall, but a long wait for locks is overtaken only after up to 12 late rounds. |
| **The same, and the wait for locks is the common one** | Chosen. |

A change gives a seed another history, so we replayed this one and switched each cure on at 15, 30, 60 and 85 s. Both pass all four. The first of the seed's two stalls took 63 s without a cure, 60 s with the allowance alone, and 30 s with the common wait for locks.
Giving each engine a random fixed trip of 25 to 1,000 ms told the three apart in nothing: 1,800 bare seeds passed with each. On the target rig the wait for an honest builder exceeds 10 s twice in 13 hours of a silent third.

**The argument.** Let k count the late rounds. Every voter waits at least 500k ms, up to 20 s. The wait for locks is 200k ms at every validator, so it fits at once, with 300k ms for two trips and a build.
A proposer's build is bounded by 8.1 s and its wait for locks by 4 s more than the voters rest. With two trips of a second that is 14.1 s, which the allowance reaches in the 33rd round. Two property tests check this over all pairs of measures.

**The price.** Where a trip really takes over 50 ms, the wait for locks is too short in the first late rounds: for 2 of them at 150 ms, and for 14 at a second. A traitor that times its votes exactly could use those to [chase locks](termination.md),
once four rounds have failed. Staged with one traitor of four, the latest deciding round of 40 heights was the 7th at 40 ms, the 8th at 150 ms, and the 15th at a second, where that height took 198 s.
With each validator's own wait for locks it was the 7th at all three, and 54 s. But that wait brings back the stall, which needs no four failed rounds. It needs only a validator that answers the roll call and does not vote.

## A third that bends the measures

A faulty builder chooses when each validator gets its proposal, and when the decision comes. A third has 8 of the last 15 heights 9% of the time, and the median is then its to choose, in either direction.

**Upwards,** it fed on itself. Eight heights that were dragged out as far as the waits allowed took the trip from 50 ms to 390, and the next ones to its bound. But a height that needed no late round suggests that the waits are long enough.

**Downwards,** it frames honest proposers. The builder sends its proposal two trips late to as many honest validators as a quorum can spare, who then measure no time at all. Once half of the honest have done so, their roll call
allows 125 ms. Where a round trip takes longer, their passes and those of the faulty are a quorum against every honest proposer. We staged that with 16 engines 100 ms apart, of which 5 were faulty. Unaided it did not happen in 600 heights,
so four times we made the honest pass for ten heights in a row. The last column is of those 600 heights. At 40 ms apart the options do not differ, and nobody is framed.

| A height decided in its first four rounds counts as at most | Longest wait for an honest builder, in [the model](proposers.md#how-long-honest-builders-can-be-kept-out) | Heights that the faulty built, against a short measure |
|---|---|---|
| No limit | 268 s | 215 |
| 1.5 T | 56 s | 240 |
| 1.25 T | 48 s | Not run |
| T + 25 ms | 51 s | Not run |
| **1.5 T, or 100 ms if that is more** | 69 s | 215 |

We had meant to take the second. But it also holds down a measure that the faulty have made too short, and honest proposers were passed for two to three times as long. The chosen one changes nothing where a trip is under 100 ms.
Limiting late rounds too gained nothing in the model, and they are how links that turn slow are learned in two heights. A node that has just started has no measure to go by, so its first 15 heights are not limited.
The price is paid by a node whose vote is not needed while its trips grow: from 25 ms to a second it now takes 56 heights, where it took 8.

## What is left

- From 16 validators up, a third can own 8 of 15 heights, and so move the trip for a while: up by half for each such run, or down to its least at once.
- On 100 validators a failed round is still too dear for a p99 of 800 ms. [the record of runs](../runs/speed-until-be37683.md#a-bad-day) has the newest misses.
- A burst of 3,500 bundles takes three heights, because the deadline ends the passes.
- With blocks far shorter than a trip, an honest validator that is far from all others misses its deadline. That costs its turns, not its votes.
