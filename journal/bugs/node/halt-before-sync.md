# A power loss after a halt cost an ABCI application blocks that its new rules could not run again

**How it showed.** An application wrote every block in Commit, and synced none. Its node halted at block 71, lost power, and came back with block 32. The new release, with `--rules-from`, ran the rest by its own rules.
The node raised a false dissent, or the application stayed down if settled blocks were among them. No answer was wrong.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** The adapter calls a height durable once its journal has it. That holds only while the same rules can run the journal again.

**Fix.** When the adapter closes, it syncs the application's files after the application has stopped. A node waits for the adapters that it runs before it exits.

**A bug in the fix.** A tester of locks and syncs, with real processes, filled a thin volume's pool for some seconds around a halt. The new sync failed, which used up the kernel's one report and left the pages clean.
So the next start's sync succeeded without writing them, and after a clean remount the application's file held zeros. The adapter now syncs with `durable.SyncPath`, which [writes such a file again](moved-data-not-synced.md), here and when it restarts the application.
`TestAnApplicationsFilesAreSyncedAsTheNodesOwnAre` shows only that it takes that path. `TestACopyWhoseFirstSyncFailedIsWrittenByTheNext` has the failing disk.

**Cost.** Every stop takes one sync of each file longer.

**Limits.** A node does not stop an adapter that the operator runs. [Two more gaps](halt-hid-a-failed-sync.md) are closed.

**Test.** `TestAnAdapterSyncsWhatItsApplicationHasWrittenWhenItCloses`.

A file that is written again [keeps its holes](failed-sync-passed-for-done.md).
