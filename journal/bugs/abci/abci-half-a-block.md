# After a kill, half of an ABCI application's block was read as the block before

**How it showed.** CometBFT's kvstore, set up as in the guide, was killed while it wrote a block. For some tens of milliseconds after its return, reads at height h gave values that settled at h+1.

**Found by.** A tester of the ABCI adapter, with real processes, who checked reads against verified receipts.

**Cause.** kvstore's Commit sets key after key, and saves its height last. It came back with the number and hash of block N and a part of block N+1, and the adapter believed it.
CometBFT hides this, because it runs N+1 again before it serves a query. The same befell an application that writes to its files in FinalizeBlock, one that saves late and so may hold parts of several blocks,
and a replay from a copy of files that a kill had left so.

**Fix.** The journal notes each block's number before the application first sees it. After a start, or a state that was built anew, the application's newest state is not read, nor read early, until it has committed the highest such block.
That needs no new transaction: every block that was begun is of a decided segment, so the node asks for it again. `historical_paths` still answer for earlier blocks. An application with no block to run again is read at once.

**Not taken.** The journal's blocks alone would do for Commit, but a block is added only after FinalizeBlock. To wait for just one more block is too little for a late saver.
The adapter cannot run the blocks itself at its start, since it has not yet recorded one that FinalizeBlock did not finish.

**Cost.** One more synced write to the journal for each block, and one more number in it, which an earlier release ignores. No result changes.
With `committed_reads`, a start or a replay with a block unsettled refuses reads of the settled height as pruned until that block settles, which in a dispute or without a quorum may be long. Without that setting it always did, once the block had run again.

**Tests.** `TestHalfABlockIsNotReadAsTheOneBefore`, `TestALateSaverIsNotReadUntilItHasRunAllThatItMayHaveWritten`, `TestACopyWithHalfABlockIsNotReadAsTheOneBefore`.
`TestAKillAmidAChangeOfStateNeedsNoOperator` had required an answer at once after a kill amid a block. For that kill it now requires the refusal, and the right answer once the block has run again.
