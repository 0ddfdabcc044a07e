# What real machines said about the bad day

## The problem

The [roll call](../decisions/proposers.md), [polls](../decisions/polls.md) and the [quicker return](../decisions/returning.md) were each chosen by measurements in fake time. This entry is what
changed when they first ran together on 100 four-core virtual machines, and what is still wrong. [the record of runs](../runs/speed-until-be37683.md#a-bad-day) has the tables.

## A paused third took 9,850 ms, where fake time had said 570

At `7a313e5`, 25 s of `scattered.json`'s `paused` had 29 heights and 45 rounds. No proposal was refused, and builds were quick, so rounds were waiting out proposers that should have been passed.

A validator passes the next height's turns as it enters a height. A peer in its own region could be a moment from entering that height, took the pass for one that was too far ahead, and dropped it.
With a third away, a quorum needs every pass, and each is sent once. The lost round made the backlog longer, the backlog made the next wait longer, and so it fed on itself.

The test rig had one delay for all pairs of validators, so no message could overtake a decision there. `6a85226` keeps such passes, and the rig [has regions now](../decisions/tail.md).
The phase then took 630 ms among 28 validators, and 890 among 100 on slow machines.

## The return of a third got worse

On one slow set of machines, `c808963` against `322ba83`: `waking` 1,070 against 2,620 ms, and `power` 6,400 against 14,100. What is known:

- **Lanes stayed in doubt long after any fault.** From `waking` on, a validator asked about 0.9 million batches of its peers in each phase, also in phases in which it blamed nobody for a missing batch. In the warm-up it had asked about 2,500.
  Doubt costs each lane about 200 ms, and the p50 in those phases was about 810 ms, against 440 before.
- **One validator took 96 s to catch up,** and two others were often a few heights behind. One complaint is enough to put a lane in doubt, and after a large fetch a validator complains of every lane.
  So we suspect that a slow but honest validator does what polls were designed to let one liar do. That is a guess: the records do not say who complained.
- **`power` follows from `waking`.** Its quorum needs every woken validator, and the last of them was back only as it began.

The logs bore that guess out, and [doubt](../decisions/doubt.md) has the cure.

## Wrong guesses

- That 28 validators would say what 100 do. Every phase that ran on 28 met its limit, and most missed it on 100, though on slower machines.
- That ten seconds were enough for 100 machines to start. Twice one validator was late, so a paused third left no quorum, and the run measured nothing. Allow 35 s.
