# An import waits two minutes for a height that the only running copy has passed

**Open.** It costs time only, and ends by itself.

**How it showed.** Seed 10133480 of the simulation failed at d6bc720 with "progress: 2 new transactions have not applied". An application hung on all four validators. Meanwhile three of the nodes took snapshots of their own state,
so their copies could no longer replay, and each began an import near the newest height of the moment: 77, 77 and 81. Once the application was mended the fourth copy replayed past those heights without keeping them.
The chain went on, but with one copy of four the application ran nothing for the 90 s that the simulation allows. Given longer, the same history has all three import a newer height 117 s after the storm, and ends well.

**Cause.** An import gives up its height when validators with over a third of the power say that it is gone, or after `chunkTimeout`, which is two minutes. The running copy said "gone", but it has only a quarter.
The other two said "not yet", which is true of a copy that stands below the height. But they were waiting in the same way, and would never commit it. So nothing moved until the first had sat out its two minutes, while a newer height was to be had at once.
These rules are as they were at b06c467, and the test shows the same wait at 588815f.

**Why it is not mended.** No fix was built. To believe one "gone" would let a liar move an import from height to height, ahead of honest copies that are merely late. A shorter `chunkTimeout` would cut off a first chunk on a thin link.
A sound fix probably asks for a newer height as well, without giving up the first, or lets a copy that itself needs a snapshot say "gone". Either changes whom an import believes, and needs trying against liars.

**Test.** `TestAnImportMovesOnFromAHeightThatTheOnlyRunningCopyHasPassed` is expected to fail: it takes 121 s of fake time, where a control with two running copies is within its 30 s. The simulation's limit stays, so a rare seed fails for this.
