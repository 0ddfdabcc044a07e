# An ABCI application that lost its files stayed down

**How it showed.** Past 4,096 blocks, an application whose `state/` was gone did not start until its operator acted.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K83).

**Cause.** The journal no longer leads from the genesis, and the adapter tries nothing else.

**Tried, and undone.** If `state/` had no files at all, the newest copy took its place. Without one, an application with snapshots started anew and imported, and the old journal was kept beside the new one.
A model-run test of that fix, with real processes, broke it in three ways:

- After a kill amid the new start, every later one failed on the journal that was already kept (tenant-1).
- If the disk was only mounted late, its files no longer fitted the journal (tenant-2).
- After a kill amid the rebuild, the next start deleted the files that the operator had put back meanwhile, as debris of its own (tenant-3).

The last is worse than the bug. An empty directory does not show that the files are lost, so a cure must leave the journal and `state/` alone until another state is whole.

**Fix.**

- If `state/` has no files, the newest copy of a settled block takes its place, and the journal leads on from there as after any start.
- Otherwise, with `snapshots`, the adapter stops the application and reports `needs_snapshot` at its settled height. The node imports a later state in the usual way, which changes nothing until that is whole. The old files are then kept as `state.unused.N`.
- If files turn up meanwhile, the adapter starts again and tries them.
- The journal notes the inode of the directory that is being built. A start that finds another one there keeps it, where it used to delete a backup that the operator had moved in.

An archive takes no snapshot, since its files may be all that has its past. At first it took no copy either. But a copy has all the past that the files had, and the journal the rest, so it now does: `TestAnArchivesOldApplicationThatLosesItsFilesReturnsByItself`.

**Cost.** One field in `Info`. Directories that the operator must delete.

**Without a copy or a snapshot,** as on an archive whose application takes snapshots, it still waited, although history could replay it. It now begins again at the genesis, in a way that meets the three objections:

- The journal is renamed to `journal.unused.N`, in one step and under a new name each time.
- If a start fails, and only such a journal knows the application's block and hash, the two change places.
- Files that an operator has put back are spared by their inode, as above.

A disk that is mounted beneath a running application would have its files spoilt. So the journal notes whether `state/` was a mount point, and the adapter waits while that is absent, or if `state/` is a link.
One that waits for a snapshot without any files begins again too, once no chunk has come for three minutes, as on a follower with a pass.
Tests: `TestAnArchivesOldApplicationWithoutACopyReturnsByItself`, `TestAnOldApplicationThatIsOfferedNoSnapshotReplays`, `TestFilesThatTurnUpAfterANewBeginningGetTheirJournalBack`, `TestAnApplicationWaitsForItsAbsentDiskAndBeginsAgainOnANewOne`.

**Still open.** With neither history nor a snapshot that over a third confirm, the state is only in other nodes' files, which nothing can check: `TestAnOldApplicationWithoutSnapshotsIsImportedFromAPeer` is expected to fail. Files that are there but too old for the journal still wait for a snapshot, or for the operator, since the command may only have missed the right ones.

**Tests.** `TestAnOldApplicationThatLosesItsFilesReturnsByItself`, `TestAnOldApplicationWithoutSnapshotsReturnsFromItsCopy`, `TestAStartKeepsABackupThatHasReplacedAnUnfinishedState`, `TestAnABCIApplicationThatItsJournalCannotBringBackTakesASnapshot`.
