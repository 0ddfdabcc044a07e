# An upgraded ABCI application ran the genesis, and its earlier program took that over

**How it showed.** A new archive started with a release that gives block 1 another hash. `status` said to run the earlier program, which then dissented falsely, for good.

**Found by.** A model-run test with real processes at 9270abea (lever-3, lever-4 and lever-5).

**Cause.** On an empty disk the adapter runs InitChain and block 1, whatever rules its program has. It cannot know better, since an application may be installed with any.

**Fix.** The journal notes the rules of the program that made that state. One with earlier rules makes it again, if nothing has run since. A later one does not: an idle application keeps its root over an upgrade.

**A sibling (lever-5).** Files from before an upgrade gave way to a snapshot only until a block had run under the new rules. Now they always do.
The cost: under raised rules, a program that runs a settled block to another hash for any other reason also takes a snapshot, where it stopped. Its files are kept.

**A release that refuses the first `app_state` (lever-4)** could not start on a new disk, and so could not import. If the genesis fails under raised rules, the adapter now waits for a snapshot, without a root.
Its journal stays empty, so each start tries the genesis first. An archive, or an application without `snapshots`, needs the earlier program as before.
The cost: a genesis that fails there for a passing reason is tried again only after three minutes, unless a snapshot comes.

**A bug in the fix (caliper-3).** A model-run test of it at b5474325 put an archive's real files back before it ran the earlier program. That made the genesis again, and deleted them. No release had this.
The program is now asked first. Files beyond block 1 stay, and get their journal back if it was set aside. Any others move to `state.unused.N`.

**Tests.** `TestAnEarlierProgramTakesOverNoGenesisThatALaterOneHasRun`, `TestFilesFromBeforeAnUpgradeGiveWayToASnapshotAfterLaterBlocks`,
`TestAReleaseThatRefusesTheFirstGenesisStartsOnANewDisk`, `TestARefusedGenesisIsTriedAgainAtTheNextStart`, `TestAnEarlierProgramDeletesNoFilesThatWerePutBack`, `TestANewGenesisKeepsTheFilesThatItReplaces`.
