# An archive's application panicked if its disk failed as it changed logs

**How it showed.** The sync of the archive's directory failed with `EIO` under load. The ledger ended with a panic that named neither the file nor the error. Nothing was lost.

**Found by.** A tester of failed starts, with real processes and injected errors of the disk.

**Cause.** Pebble answers a failed change of logs with a plain panic, and not through its logger. The archive's file system was guarded only until it was open.

**Fix.** The archive's later failures go to `Options.Halt`, so the application stops and says why. The advice in that reason was to remove the directory, which on an archive can cost states that no other node has. It is now to move the directory aside.

**Cost.** A failed write of an archive's flush or compaction stops the application too, which the node then starts again. Pebble used to try those again by itself.

**Tried in vain.** Nothing.

**Test.** `TestAnArchiveHaltsIfItsDiskFailsAsItChangesLogs`.
