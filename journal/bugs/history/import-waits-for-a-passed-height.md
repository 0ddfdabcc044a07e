# An import waits two minutes for a height that the only running copy has passed

**How it showed.** Seed 10133480 of the simulation failed at d6bc720 with "progress: 2 new transactions have not applied". An application hung on all four validators. Meanwhile three of the nodes took snapshots of their own state,
so their copies could no longer replay, and each began an import near the newest height of the moment: 77, 77 and 81. Once the application was mended the fourth copy replayed past those heights without keeping them.
The chain went on, but with one copy of four the application ran nothing for the 90 s that the simulation allows. Given longer, the same history has all three import a newer height 117 s after the storm, and ends well.

**Found by.** A sweep of the simulation (seed 10133480).

**Cause.** An import gave up its height only when validators with over a third of the power said that it was gone, or after `chunkTimeout`, which is two minutes. The running copy said "gone", but it has only a quarter.
The other two said "not yet", which is true of a copy that stands below the height. But they were waiting in the same way, and would never commit it. So nothing moved until the first had sat out its two minutes, while a newer height was to be had at once.
These rules were as at b06c467, and the test showed the same wait at 588815f.

**Fix.** The search for the first chunk also ends once a grace is over, every peer in reach has declined in the present round, and one of them has said "gone" (`search.passed`). The import then chooses the newest height again,
and checks again that it skips no results. The grace is 4 s, and doubles with each such move. After four there is none, until the application has been restored or can replay (`Source.grace`).
Such a move leads to none of the last resorts, which bridge a gap or fetch what was pruned. No message has changed.

**Tests.** `TestAnImportMovesOnFromAHeightThatTheOnlyRunningCopyHasPassed` took 121 s of fake time without the fix, and allows 30. Seed 10133480 passes. Each of these fails when its guard is taken out:

| Hazard | Test |
|---|---|
| A liar moves the import for ever | `TestALiarCannotKeepAnImportAheadOfCopiesThatAreLate` |
| Importers move each other | `TestImportersDoNotDriveEachOtherAheadOfALateCopy` |
| A first chunk on a thin link is cut off | `TestALiarCannotCutOffAFirstChunkThatIsOnItsWay`, `TestALiarsWordEndsNoSearchBeforeTheOthersHaveBeenAsked` |
| Results are skipped | `TestAnImportThatMovesOnSkipsNoResultsThatNoPeerSupplies` |
| Chunks are thrown away | `TestALiarCannotMakeAnImportThrowAwayItsChunks` |
| A liar brings on the last resorts, or puts them off for ever | `TestAnImportThatNobodyServesIsReportedBesideALiar` |

**Cost.** If every honest copy is over 4 s late, a liar can make an import wait for them up to five times instead of once. If nobody serves it, a liar can put off the last resorts and the report to the operator:
by a minute if it lies at once, and by up to eight if it waits for the last moment each time.

**Where the two minutes remain.** An interrupted import keeps them, since a move would throw its chunks away on one peer's word. So does one whose request some peer is holding, since that looks the same as a chunk on a thin link,
and one that has used its four moves. These three are a known issue, and `TestNoImportWaitsTwoMinutesForAHeightThatWasPassed` is expected to fail for each.
To shorten any of them gives up one of the guards above. A cure would ask for a newer height's first chunk beside the old one, and take whichever comes. An application keeps the chunks of one import only, so that was not built.
An import of unchecked chunks is as it was: it needs over a third of the power to serve it anyway.

**Tried in vain.** A grace as long as all the abandoned waits together bounds a liar more tightly. But a running copy that replayed for over a minute then used it all up in one move, passed the next height too, and the import
waited longer than without any fix (`TestAnImportMovesOnAgainWhileTheOnlyRunningCopyReplays`).
