# An import that the application failed was repeated at the same height for ever

**How it showed.** An ABCI application was upgraded with `--rules-from`, and one validator's `data/` was emptied before the application had taken a snapshot under the new rules. The import ran old blocks by the new rules, and failed, as it must.
But the node still tried that height once a second when its peers had three newer snapshots. Neither a restart nor deleting the application's data helped. Nothing was lost.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** History notes an import's height after its first chunk, so that an interrupted import goes on there. The node gave that height up only when its peers no longer served it, and those of an idle ABCI application always do.

**Fix.** The node remembers the height of an import that has failed. If the application then says that it has none of that height's chunks, there is nothing to resume, and the node chooses the newest height, with the usual check that it skips no results.
The error itself cannot tell a refusal from a crash, since the adapter exits. A node whose chain has passed its halt height stays with the height that it had, since [a later one may need the next program](../abci/import-by-earlier-rules.md).

**Cost.** No chunk is ever thrown away for it. The failure is not saved, so a node that restarts tries the old height once more.

**Limits.** Until the peers have a snapshot under the new rules, each height fails in turn, and `status` gives the last error.

**An application that keeps its chunks** may only have a full disk, so it was given the same height for 512 more (K103). Now it also gives that up after six fruitless tries, and one for each chunk that it has taken in this run.
A new start then costs no more than the tries have. `TestAnImportThatAlwaysFailsAtOneChunkSoonTriesANewerHeight` shows it.

**Tests.** `TestAnImportThatHasFailedAndLeftNoChunksGivesWayToANewerHeight`, and `TestAnImportKeepsItsChunksHoweverOftenItFails` for what must not change. `TestStatusSaysWhyAnImportHasFailedUntilOneSucceeds`.
