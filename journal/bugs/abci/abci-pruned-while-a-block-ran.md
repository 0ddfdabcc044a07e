# A kept height of an ABCI application was called pruned while a block ran

**How it showed.** An archive was asked for one key at one height, again and again, while the application got 20 transactions a second. About 7% of the reads were `PRUNED`, with a false oldest height. The rest had the right value.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** Without `committed_reads` the adapter asks the application nothing while a block is open. It said so with the error for a height that is not kept, even at `historical_paths`, where the height can be read again a moment later.

**Fix.** Such a read waits until the block is committed, and is then judged as before. The application is asked in no state in which it was not asked before. A height that the adapter does not keep is still refused at once.

**Not taken.** To refuse as unavailable at once. A read of the newest height goes on to the next only after the other error, and a busy application would hardly ever answer.

**Cost.** The read waits for the rest of a block, and is `APPLICATION_UNAVAILABLE` after the second that any query has. A read of the newest height at such a path had up to two seconds to outlast a block, and now has that one.

**A sibling.** A tester of this fix, with real processes, killed the adapter. Its newest height, which [must be refused](abci-half-a-block.md) until the next commit, was called pruned too. At `historical_paths` it is now unavailable.

**Tests.** `TestAKeptHeightIsNotCalledPrunedWhileABlockIsOpen`, `TestAKeptHeightIsNotCalledPrunedAfterARestart`.
