# An expired payment applied while the chain's time was late

**Found by** the author of [the fix for slow clocks](slow-clocks-stopped-the-time.md), as what that left of watch-1. A model-run test of the core at 9270abea then found it on real processes with right clocks (abacus-1).

**How it showed.** The chain's time was a minute late, as it can be while a quorum needs a slow clock. A file that had passed a faulty or ignorant door was ordered as timely, 50 s after its end.
In abacus-1, three outages of 9 s passed for [a slow network](lull-began-anew-on-a-slow-network.md), so one of 40 s went unnoticed, and a payment applied 37 s late.

**Cause.** Only doors looked at a clock.

**Fix** (`execute/overdue.go`). A voter refuses a block without a polka that orders such a file, or runs such a bundle, once its own clock is three leeways past `not_after`. That is 15 s and six block intervals.
So right clocks on an honest third deny it the polka. A proposer leaves out such batches after one leeway. When the chain's time has caught up, the file is ordered and rejected as before, so no result changes.

This had been argued against, since "a lane is a chain" and one file would hold all behind it. That was wrong: a cut takes whatever pieces a lane has. Only the file's own batch waits, and only until the file expires by height.

| Choice | Why |
|---|---|
| A voter goes by its own clock, as far as any one other has come | By what over a third has shown, a right clock that hears only a slow one and a liar would vote. At first it went by its own alone. Then one fast clock's nil votes failed the rounds in which a far validator's prevote was late, and files and their batches lapsed (pendulum-1, from a model-run test of this fix). `TestALoneFastClockIsNotSecondedAndARightOneIsAfterAHalt` |
| Doors and proposers go by the earliest time that a quorum of those who vote accepts | With one of four down and one fast, each height with such a file would otherwise fail its rounds, and a stranger's files would spoil every batch. |
| After two failed rounds a proposer heeds any clock | A liar that shows the right time and votes nil makes the quorum need a fast clock. A height that takes longer still is built empty, as after any pause, so this adds no halt. |
| Not built: a second time in the manifest, by which ordering rejects the file at once | It holds no batch. But a lying proposer could have timely files rejected, and every client parses the manifest. |

**Cost.** With one of four down and one clock fast, files that would end within its lead are held back. Before, they were paid. Two fast clocks, or one that a liar seconds, can still fail rounds beside a far validator, and such files then lapse.
The other transactions of a held batch may expire, and their clients send them anew. Only a batch that has waited for a leeway after its admission is held, as in a halt or where a height takes over 5 s. While the chain's time is less than a leeway late, nothing is searched.

**What remains.** Within the three leeways a file is still judged by the chain's time, which trails by two heights in any case. A block that got its polka in time is decided however late, since validators are locked on it. A quorum that is all slow or faulty cannot know the time, and a voter that has heard no other right clock takes its own for fast.

**Tests.** `TestAnExpiredFileIsNotOrderedWhileTheChainsTimeIsLate` was expected to fail. `TestVotersRefuseAnOverdueFileUnlessItHasAPolka`, `TestAWaitingBundleDoesNotRunPastItsEndWhileTheChainsTimeIsLate`, `TestAnOverdueFileHoldsItsBatchOnlyUntilItExpires`,
`TestAProposerHeedsALoneClockOnlyAfterRoundsHaveFailed` and `TestAFastClockCountsOnlyWhileEveryQuorumNeedsIt` are new.
