# Each failed start of an archive's application took all free room and kept it

**How it showed.** An archive's ledger had 1.4 MB of logs to flush on a full disk, and was started again whenever it ended. After 6 MB had been freed in steps it still failed, beside twelve partial tables. Nothing was lost.

**Found by.** A tester of failed starts, with real processes on a small file system.

**Cause.** The fix for [failed-start-panicked](bug-failed-start-panicked.md) hides a failed write from Pebble, which therefore no longer removed the tables of its flush. It removes strays only after a start that succeeds.

**Fix.** When `pebblefs.Open` fails it removes the tables that were created since the last write to a manifest began, and lets no later write to a manifest happen.

**Cost.** None is known. A start that writes all its tables and fails at the manifest itself still leaves them until one succeeds.

**Still open.** History and the ABCI journal do not open through `pebblefs.Open`, and have always left such tables. `TestADatabaseThatOpensOnAFullDiskLeavesNoNewTable` shows it for history.

**Tried in vain.** To remove only the table whose write has failed is too little, since a flush writes several.

**Test.** `TestAnArchiveThatOpensOnAFullDiskLeavesNoNewTable`.
