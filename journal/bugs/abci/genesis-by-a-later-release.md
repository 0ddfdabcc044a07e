# An upgraded ABCI application ran the genesis, and its earlier program took that over

**How it showed.** A new archive started with a release that gives block 1 another hash. `status` said to run the earlier program, which then dissented falsely, for good.

**Found by.** A model-run test with real processes at 9270abea (lever-3, lever-4 and lever-5).

**Cause.** On an empty disk the adapter runs InitChain and block 1, whatever rules its program has. It cannot know better, since an application may be installed with any.

**Fix.** The journal notes the rules of the program that made that state. One with earlier rules makes it again, if nothing has run since. A later one does not: an idle application keeps its root over an upgrade.

**A sibling (lever-5).** Files from before an upgrade gave way to a snapshot only until a block had run under the new rules. Now they always do.
The cost: under raised rules, a program that runs a settled block to another hash for any other reason also takes a snapshot, where it stopped. Its files are kept.

**Still open (lever-4).** A release that refuses the first `app_state` cannot start on a new disk, and so cannot import. The adapter would have to wait without a root at height 0. That was not tried.
`TestAReleaseThatRefusesTheFirstGenesisStartsOnANewDisk` is expected to fail.

**Tests.** `TestAnEarlierProgramTakesOverNoGenesisThatALaterOneHasRun`, `TestFilesFromBeforeAnUpgradeGiveWayToASnapshotAfterLaterBlocks`.
