# A power loss soon after a move of the data destroyed the history

**How it showed.** An operator stopped a node, moved `data` to another disk as the handbook says, and started it. The power failed five seconds later. Some fifty tables were then empty, and the node never started again.
An archive lost every receipt, and a sole validator its whole chain. A restored backup and a copy of another node's data were exposed alike.

**Found by.** A tester of the core, with real processes on a file system that lost power, first in a random storm.

**Cause.** The stores take the files that they find for synced, and `mv` and `cp` sync nothing. A start synced only [the genesis and the configuration](bug-genesis-never-synced.md).

**Fix.** Before it opens them, a node syncs every file of its stores and its keys (`durable.SyncTree`). An application on the kit and the ABCI adapter do so for their own directories, so that one that runs elsewhere is covered too,
and one whose disk fails does not end the node. One `syncfs` would have been simpler, but it waits for all that other programs have written to that disk.

**Test.** `TestFilesThatWereMovedSurviveAPowerLossSoonAfterTheStart`, which needs root.

**Cost.** One sync for each file at each start, 64 at a time. That grows with an archive, and was not measured on a large one. No node can cover the time between the move and its start, so the handbook says to run `sync`.
