# One budget for a round

The budget stands. The bench, which this entry sets beside it, has since been replaced by [a draw and a roll call](proposers.md).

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

Only the last was built. [docs/rounds.md](../docs/rounds.md) has the timeline. A voter allows for a proposer whose measures are a quarter higher than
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
- **Waits that grow alike never catch up with each other.** In the simulation two validators had measured trips several times those of a third, whom every quorum needed. As proposers they waited for locks
  for longer than it waited for their proposals, round after round, for minutes. **This is not mended.** Two cures made Proposal grow faster, and both were withdrawn.
  Doubling it from the fifth round (`0fa9253`) let a silent third keep honest builders out for over 10 s once an hour, and failed four seeds. One run of `workloads/audit/flicker.json` with it also went 20 s without a receipt, but heights still committed, and the cause is unknown.
  Growing it eightfold from the ninth (`ee4d926`) still failed two seeds, in which no honest validator signed for 45 s. The next thing to try is to bound the proposer's wait for locks instead.

Waits at first grew from the third round. They now grow from the fifth, since a faulty third [has three rounds in a row](proposers.md) too often.

## What is left

- The measures are medians of 15 heights. From 16 validators up, a third can own 8 of them in a row, and so move the trip for a while, within its bound of 1 s.
- On 100 validators a failed round is still too dear for a p99 of 800 ms. [docs/performance.md](../docs/performance.md#a-bad-day) has the newest misses.
- A burst of 3,500 bundles takes three heights, because the deadline ends the passes.
- With blocks far shorter than a trip, an honest validator that is far from all others misses its deadline. That costs its turns, not its votes.
