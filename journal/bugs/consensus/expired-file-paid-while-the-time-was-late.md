# An expired payment applied while the chain's time was late

**Found by** the author of [the fix for slow clocks](slow-clocks-stopped-the-time.md), as what that left of watch-1. A model-run test of the core at 9270abea then found it on real processes with right clocks (abacus-1).

**How it showed.** The chain's time was a minute late, as it can be while a quorum needs a slow clock. A file that had passed a faulty or ignorant door was ordered as timely, 50 s after its end.
In abacus-1, three outages of 9 s passed for [a slow network](lull-began-anew-on-a-slow-network.md), so one of 40 s went unnoticed, and a payment applied 37 s late.

**Cause.** Only doors looked at a clock.

**Fix** (`execute/overdue.go`). A voter refuses a block without a polka that orders such a file, or runs such a bundle, once clocks with over a third of the power are three leeways past `not_after`. That is 15 s and six block intervals.
What they have shown runs on through a halt. A proposer leaves out such batches after one leeway. When the chain's time has caught up, the file is ordered and rejected as before, so no result changes.

This had been argued against, since "a lane is a chain" and one file would hold all behind it. That was wrong: a cut takes whatever pieces a lane has. Only the file's own batch waits, and only until the file expires by height.

| Choice | Why |
|---|---|
| Voters and proposers go by over a third of the power | The first version had each voter go by its own clock. That also guards where only one right clock is heard. But one fast clock's nil votes failed the rounds in which a far validator's prevote was late. All 152 files lapsed, and under a flood of them so did 76 of 126 plain payments (pendulum-1, from a model-run test of that version). |
| Not by the own clock and any one other | That mended pendulum-1, but two fast clocks of seven would do the same. And a fast proposer still left files out, for a p99 of 2.2 s. |
| What over a third has shown is forgotten within 16 heights | At first it only rose. A clock that had been fast for 2 s then seconded a lone fast one for good (pendulum-4). `TestAClockThatWasFastForAMomentDoesNotSecondAnotherForGood` |
| After two failed rounds a proposer heeds any clock | A liar can second a fast clock to some voters and not to the proposer. A height that takes longer still is built empty, as after any pause, so this adds no halt. |
| Not built: a second time in the manifest, by which ordering rejects the file at once | It holds no batch. But a lying proposer could have timely files rejected, and every client parses the manifest. |

**Cost.** Fast clocks and liars that together have over a third can hold back files, as they could at the doors. So can one fast clock, in a height that has failed two rounds.
The other transactions of a held batch may expire, and their clients send them anew. Only a batch that has waited for a leeway after its admission is held, as in a halt or where a height takes over 5 s. While the chain's time is less than a leeway late, nothing is searched.

**What remains.** Within the three leeways a file is still judged by the chain's time, which trails by two heights in any case. A block that got its polka in time is decided however late, since validators are locked on it. A voter that has heard right clocks with no more than a third, its own included, sees just what it would if those were fast. To refuse then is the first version.

**Tests.** `TestAnExpiredFileIsNotOrderedWhileTheChainsTimeIsLate` was expected to fail. `TestVotersRefuseAnOverdueFileUnlessItHasAPolka`, `TestAWaitingBundleDoesNotRunPastItsEndWhileTheChainsTimeIsLate`, `TestAnOverdueFileHoldsItsBatchOnlyUntilItExpires`,
`TestAProposerHeedsALoneClockOnlyAfterRoundsHaveFailed` and `TestFastClocksOnUnderAThirdAreNotSecondedAndRightOnesAreAfterAHalt` are new.

A model-run test of this fix found [a file that applied late behind a hung application](../execution/queued-file-applied-after-its-end.md).
