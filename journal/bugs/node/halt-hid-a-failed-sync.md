# A node exited with 0 at its halt height although an ABCI application was not synced

**How it showed.** An application ignored SIGTERM. Its node killed the adapter before that had [synced its files](halt-before-sync.md), and exited with 0. So it did when the sync failed.
A power loss could then cost the application blocks that its new rules cannot run.

**Found by.** Testers of halts, and of locks and syncs, with real processes.

**Cause.** The node gave the adapter 10 s to stop, and the adapter gave its application as long. The node never looked at how a child ended once it had asked it to stop.

**Fix.** A `singles_only` application, which any adapter is, has 20 s. At a halt the node fails unless each one that it runs has obeyed with status 0. Others promise by `Durable` that they have synced, so they are treated as before.

**A bug in the fix.** A tester of it, with real processes, filled the disk of `logs/` for two seconds. That one failed write was reported at the halt in place of the adapter's status 0, and all the adapter's later output was lost, as it had been before the fix.
A child's log now drops only what it cannot write: `TestAFailedWriteToItsLogCostsAChildOnlyThoseLines`.

**Not taken.** Less time for the application would cut short one that saves when it stops. A sync while it still runs would miss later writes, and could write stale bytes over them if it failed.

**Cost.** A stop can take 10 s longer. A `singles_only` application that does not exit with 0 on SIGTERM, or that crashes just as the node stops, makes the halt's status 1 even if it has lost nothing.

**Tests.** `TestAnApplicationThatIgnoresSIGTERMIsSyncedBeforeItsAdapterIsKilled`, `TestANodeFailsAtItsHaltHeightIfAnAdapterFailsToSync`, `TestKeepReportsAStopThatWasNotInGoodOrder`.
The first used to assume the node's 10 s inside one process, so only a sync beside the running application could pass it. It now runs a real node, adapter and application.
