# The block interval, and dead proposers

The order of proposers, and the guess at who is absent, have since been replaced by [a draw and a roll call](proposers.md), and the fixed waits by the [budget](budget.md). The timer and the cadence stand.

## The problem

One dead validator in 100 proposes one height in 100, so whatever its turn costs is the p99.
At CometBFT's defaults it costs over 4 s: the wait for a proposal, two exchanges of nil votes,
and one more wait. With a third of the validators down, the p99 must stay under 5 s.

CometBFT has no block interval either. It waits a fixed time after each commit, so every delay
in consensus is added to the period.

## Who owns the clock

1. **Short fixed timeouts.** A healthy proposer may take 0.7 s, so they cannot be short.
2. **Rewrite the timeouts in the shared configuration**, from callbacks. A wait, once begun,
   cannot be ended when a link fails or a proposer passes.
3. **Supply the timer.** This is the choice. Each deadline is a pure function of what is known
   (`pause.deadline`), and is looked at again as that changes.

At first a proposer was absent if its link was down, if it had voted at neither of the last two heights, or
if it had said that it passes. The [roll call](proposers.md) has replaced the second. The first plan had a status message for "not ready". Votes
already say that, and cannot be lost in a way that leaves it wrong for long.

**Only a round that can succeed waits for the interval.** An absent proposer's round is played
out straight after the commit, in time that would have been idle. It takes one round trip, so
at a 1 s interval several fit. `BenchmarkHeights`, 100 validators in one process, 80 ms round
trips, 25 heights each, on a busy machine:

| Down | Rounds a height | Mean period | Longest gap |
|---|---|---|---|
| none | 1.00 | 996 ms | 1,162 ms |
| 33, adjacent | 1.36 | 996 ms | 1,115 ms |
| 33, scattered | 1.56 | 1,001 ms | 1,325 ms |

This begins two heights after the failure. A proposer that dies within them, while its link
still looks up, cost the full 1.4 s at first, and [now mostly 0.3 s](disks-and-clocks.md). One that votes and never proposes cost 1.4 s every time.

## Whose turn

Failed rounds before a height commits, counted over 1,000 heights of 100 equal validators:

| Down | CometBFT's order: mean, p99, worst | Ours |
|---|---|---|
| 33, adjacent in the genesis | 0.47, 3, 3 | 0.33, 1, 1 |
| every fourth (one region) | 0.41, 4, 4 | 0.25, 1, 1 |
| 33 at random, 200 draws | 0.49, 4, 8 | 0.48, 3, 8 |

We had feared a quadratic cost from adjacent failures: 33 rounds, then 32, and so on. That was
wrong. CometBFT orders equal validators by the hash of their keys, which scatters them. Our
order steps around the genesis by irrational strides. It does better when neighbours fail
together, and no better at random. The real reason for it is that it has no state, so a node that
jumps needs nothing but a certificate, and anyone can check a proposal for a round not yet reached.

**Rejected: skipping validators that are missing from the last commit.** It would save those
rounds altogether. But a proposer chooses which precommits its block carries, and may leave out
a third. Colluders could leave out whichever honest validators come next, and keep the turn for ever.
The [bench](bench.md) came later. Both it and these strides have since given way to [a draw and a roll call](proposers.md).

## The cadence

Counting the interval from a proposal's arrival adds the time to build and send it to every
period. Counting from header times trusts clocks. So each node counts from its own last slot, and
corrects that only when an arrival contradicts it (`nextSlot`). After a stall the next proposal
comes at least a quarter of an interval after the late one, and the lost time is not made up.

With 4 validators, 80 ms round trips and 30 ms each to propose and verify, an interval of 250 ms
gave a period of 250 ms over 40 heights. One of 100 ms gave 197 ms, which is back to back.

A Byzantine proposer can propose early, and pull the others' slots forward by less than one
interval each turn. That costs only empty blocks.
