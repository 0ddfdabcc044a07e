# A power loss soon after a move of the data destroyed the history

**How it showed.** An operator stopped a node, moved `data` to another disk as the handbook says, and started it. The power failed five seconds later. Some fifty tables were then empty, and the node never started again.
An archive lost every receipt, and a sole validator its whole chain. A restored backup and a copy of another node's data were exposed alike.

**Found by.** A tester of the core, with real processes on a file system that lost power, first in a random storm.

**Cause.** The stores take the files that they find for synced, and `mv` and `cp` sync nothing. A start synced only [the genesis and the configuration](genesis-never-synced.md).

**Fix.** Before it opens them, a node syncs every file of its stores and its keys (`durable.SyncTree`). An application on the kit and the ABCI adapter do so for their own directories, so that one that runs elsewhere is covered too,
and one whose disk fails does not end the node. One `syncfs` would have been simpler, but it waits for all that other programs have written to that disk.

**A gap in the fix.** A tester of it moved the data to a disk whose writes failed for some seconds. Three starts stopped, the fourth synced without writing anything, and the files were lost at the next mount.
Linux takes a page for written [once it has failed to write it](restart-trusts-the-page-cache.md). So a start that sees a sync fail now writes that file again before it stops, and the next start's sync is a real one.

A review of that found that the kit and the ABCI adapter synced before they held their store's lock. On a failing disk, a second instance started by mistake could thus have written stale bytes over a file of the first.
Both now lock their directory first, and hold it for as long as they run (`durable.Claim`), as the node already did.

**Tests.** `TestASecondInstanceStopsBeforeItSyncsTheFilesOfTheFirst`, `TestFilesThatWereMovedSurviveAPowerLossSoonAfterTheStart`, which needs root, `TestACopyWhoseFirstSyncFailedIsWrittenByTheNext` and `TestLinksThatLeadNowhereDoNotFailTheSyncOfATree`.

**Cost.** One sync for each file at each start, 64 at a time. On a crowded machine a start took 0.68 s for 0.59, and with 40,000 more files 2.05 s for 0.65. No node can cover the time between the move and its start,
nor pages that a failing disk has never taken and the kernel has since dropped. So the handbook says to keep the old data until `sync -f` has succeeded.
