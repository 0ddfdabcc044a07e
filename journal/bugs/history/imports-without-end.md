# An application imported one snapshot after another, and never ran

**How it showed.** Over links of a second, one node's copy of an application took about a hundred snapshots in three minutes. It stayed 20 heights behind, although its node held them all.

**Found by.** A sweep of the simulation (seed 20719648, at 98bac95d).

**The cause.** A copy imports by choice if a replay would take over `snapshotTime`. Each import took up to 2 s, and the heights of those 2 s were reckoned at 400 to 530 ms of replay, where the simulation's limit is 400 ms.
Only an import that failed gave the replay a turn. With the real 20 s, an import must last while the chain makes a gigabyte, which is over two minutes at full load. That was reckoned, not staged.

**The fix.** An import by choice, or the leap in its place, that leaves the copy as many heights behind as before pauses imports as a failure does.
A pause after every import would be simpler, but would also hold back the short leap that rightly follows a long import. That was not tried.

**The test.** `TestAReplayFollowsAnImportByChoiceThatGainsNothing`. With this fix alone the seed has the same history up to the third snapshot, and then the application runs, at 19 s.
