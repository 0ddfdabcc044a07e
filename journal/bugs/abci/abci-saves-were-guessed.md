# The ABCI journal forgot blocks that the application had never saved

**How it showed.** An application that wrote a log to its directory, and saved more rarely than every 4,096 blocks, never started again. So it went if somebody else wrote behind one of its symbolic links,
or if a wrong command had it save in a directory that was then cleared. One whose files lay two links deep had a journal without bound.

**Found by.** The record does not say who found it, or how.

**Cause.** The adapter took a change in the sizes or times of the files for a save. Before that it had taken any file for one.

**Fix.** The journal forgets only what precedes a block from which the application has been seen to start. When it has 4,096 blocks since the last such one, the adapter stops the application, syncs its files, starts it,
and checks the block and hash that Info reports. The journal records that block. An ordinary start can only lower it, since the files are not known to be synced then. The look at the files is deleted.

Info does not say where a state came from. So once in each run of the adapter the application is started in an empty directory, where it must find nothing, unless it makes a link out of it.
A restart would end a snapshot that is being taken in the background, and with an interval of 4,096 every one. So it waits until a new one has appeared. If the application has not saved, the next restarts come at growing distances.

**Tests.** `TestAnApplicationThatWritesWithoutSavingLosesNothing`, `TestWhatOthersWriteBehindALinkIsNoSave`, `TestASaveOutsideItsDirectoryDoesNotCount`, `TestASoundApplicationsJournalAndCopiesAreBounded`,
`TestARestartWaitsForTheSnapshotThatIsBeingTaken`, `TestAKillAmidARestartCostsNothing`, `TestVainRestartsGrowRarer`.
The case "the blocks that it lacks are forgotten" of `TestAStateThatTheJournalCannotExplainIsLeftAlone` relied on the bug to make the journal forget. Its application now saves, and then loses its file.

**Cost.** Every application is restarted every 4,096 blocks, or [more rarely if that is slow](abci-restarts-hurt-sound-applications.md), and its transactions and queries wait meanwhile. With `snapshots` the journal may hold twice as many. One that never saves runs each block up to four times more.

**Not chosen.** `RetainHeight` is left at zero by most. To hold every application's snapshots in the journal would need no restart, but writes the whole state each time, and only a restore shows that a snapshot is sound.
