# A disk that failed during a start could cause a panic in place of a reason

**How it showed.** A listing of a directory failed with `EIO` while a node started. The node ended with an integer division by zero in Pebble's file cache, in a compaction.

**Found by.** A tester of the core, with real processes and injected errors of the disk.

**Cause.** `pebble.Open` flushes its log, and that begins work in the background: a compaction, and the reading of the new table's statistics. If a later step fails, it frees its caches and gives up its lock, and does not wait for that work.
History and the ABCI journal stopped at a failed write before Pebble saw it, but not at a failed listing or renaming. An application's state and archive had no such guard.
There a failed sync of the directory was a panic too, and on a full disk the archive tried its flush for ever. The read-only open of `CheckWhole` begins no work in the background.

**Damage.** None was found. The compaction that is left behind writes new tables, which count only once the manifest names them, so its panic is like any crash. Forty processes were ended so, at different moments, and each store then had all its keys.
It does run without the lock until the process ends. A second process that opened the store in that moment could use the same file numbers; we did not try that.

**Fix.** `pebblefs.Guarded` also halts at a failed listing or renaming, so `pebble.Open` never sees a failure after its flush. An application's stores open through `pebblefs.Open`, which guards them until they are open and returns the failure.

**Cost.** A store that has failed to open in this way stays locked until the process ends, which it then does.

**Tried in vain.** Two ideas fell on reading Pebble. To hold back compactions leaves the reader of statistics, which panics likewise. To flush the log in a first open without background work does not help, since the second flushes even an empty log.

**Tests.** `TestADiskThatFailsWhileTheDatabaseOpensCausesNoPanic`, and its like for the journal, the state and the archive, fail each operation of a start in turn. `TestAnArchiveThatOpensOnAFullDiskSaysSo`.
