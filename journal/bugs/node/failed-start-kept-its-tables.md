# Each failed start of an archive's application took all free room and kept it

**How it showed.** An archive's ledger had 1.4 MB of logs to flush on a full disk, and was started again whenever it ended. After 6 MB had been freed in steps it still failed, beside twelve partial tables. Nothing was lost.

**Found by.** A tester of failed starts, with real processes on a small file system.

**Cause.** The fix for [failed-start-panicked](failed-start-panicked.md) hides a failed write from Pebble, which therefore no longer removed the tables of its flush. It removes strays only after a start that succeeds.

**Fix.** When `pebblefs.Open` fails it removes the tables that were created since the last write to a manifest began, and lets no later write to a manifest happen.

A table exists before the record that names it is composed, so no manifest can name one of those. History and the ABCI journal had always left such tables, and now open in the same way.

**Cost.** None is known.

**Still open.** A start that writes all its tables and fails at the manifest itself leaves them until one succeeds. A write that has failed may yet have reached the disk, so to delete them could lose what the manifest names.
`TestADatabaseThatHasNoRoomForItsManifestLeavesNoNewTable` shows it for history.

**Tried in vain.** To remove only the table whose write has failed is too little, since a flush writes several.

**Tests.** `TestAnArchiveThatOpensOnAFullDiskLeavesNoNewTable`, `TestADatabaseThatOpensOnAFullDiskLeavesNoNewTable` and `TestAJournalThatOpensOnAFullDiskLeavesNoNewTable`.

**Mended later (K14).** A start's new manifest names nothing until a marker points to it. So the tables are now removed after any failure before the marker is made, and that test is no longer marked.
