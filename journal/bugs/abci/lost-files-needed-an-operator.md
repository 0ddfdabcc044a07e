# An ABCI application that loses its files stays down

**How it shows.** Past 4,096 blocks, an application whose `state/` is gone does not start until its operator acts.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K83).

**Cause.** The journal no longer leads from the genesis, and the adapter tries nothing else.

**Tried, and undone.** If `state/` had no files at all, the newest copy took its place. Without one, an application with snapshots started anew and imported, and the old journal was kept beside the new one.
A model-run test of that fix, with real processes, broke it in three ways:

- After a kill amid the new start, every later one failed on the journal that was already kept (tenant-1).
- If the disk was only mounted late, its files no longer fitted the journal (tenant-2).
- After a kill amid the rebuild, the next start deleted the files that the operator had put back meanwhile, as debris of its own (tenant-3).

The last is worse than the bug. An empty directory does not show that the files are lost, so a cure must leave the journal and `state/` alone until another state is whole.

**Test.** `TestAnOldApplicationThatLosesItsFilesReturnsByItself` is expected to fail. It also demands that files which turn up again still fit.
