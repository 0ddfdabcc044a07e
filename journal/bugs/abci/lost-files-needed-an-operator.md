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

**Fix.** The journal is never set aside.

- If `state/` has no files, the newest copy of a settled block takes its place, and the journal leads on from there as after any start.
- Otherwise, with `snapshots`, the adapter stops the application and reports `needs_snapshot` at its settled height. The node imports a later state in the usual way, which changes nothing until that is whole. The old files are then kept as `state.unused.N`.
- If files turn up meanwhile, the adapter starts again and tries them.
- The journal notes the inode of the directory that is being built. A start that finds another one there keeps it, where it used to delete a backup that the operator had moved in.

An archive takes no snapshot, since its files may be all that has its past. At first it took no copy either. But a copy has all the past that the files had, and the journal the rest, so it now does: `TestAnArchivesOldApplicationThatLosesItsFilesReturnsByItself`.

**Cost.** One field in `Info`. Directories that the operator must delete.

**Still open.** With neither a copy nor a snapshot that over a third confirm, nothing has the state. An archive whose application takes snapshots has no copy, and waits: `TestAnArchivesOldApplicationWithoutACopyReturnsByItself` is expected to fail. To copy an archive's whole state at each restart would stall it for too long.

**Tests.** `TestAnOldApplicationThatLosesItsFilesReturnsByItself`, `TestAnOldApplicationWithoutSnapshotsReturnsFromItsCopy`, `TestAStartKeepsABackupThatHasReplacedAnUnfinishedState`, `TestAnABCIApplicationThatItsJournalCannotBringBackTakesASnapshot`.
