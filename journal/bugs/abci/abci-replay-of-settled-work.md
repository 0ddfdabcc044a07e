# A replay after the end of a dispute gave an ABCI application a block that nobody had ordered

**How it showed.** Four validators disputed a transaction, two against two, and each operator in turn stopped its node, ran `megablock replay` and started it. The dispute ended before the last two had their turn.
Their replays succeeded, but at the next transaction their copies went down for good with "an ABCI application cannot undo work". The application then settled nothing on the whole network.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** A replay checked only that the application stood at the evidence's first root. The right result was a rejection, which left the app hash as it was, so the root after the block passed too. The adapter ran the work again as the next block, and committed that.

**Fix.** The adapter runs a replay only if its journal has a block after the parent, with the time of that work. Otherwise it refuses, changes nothing, and says to start the node.

**Cost.** An ABCI application's evidence can be replayed only on a copy that has run the work, and not on a backup of the whole directory from before it. A copy that already has such a block is not mended: replace its directory.

**Tried in vain.** On paper: to compare heights, which rise under `quarantine` while the work waits, and to look for the work among the settled blocks, which an import or the journal's trimming forgets.

**Test.** `TestAReplayOfSettledWorkAddsNoBlock`.
