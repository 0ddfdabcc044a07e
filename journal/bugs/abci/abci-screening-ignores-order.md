# A stranger can have an ABCI application's valid transactions screened out

**How it shows.** A Cosmos SDK chain with a mempool of its own checks sequences in ProcessProposal. Eight payments of one sender all applied. With four bytes of junk ahead of them in the segment, seven were rejected as `abci_screened`.
The rejections are true to the state, and the payments can be sent again. `TestAStrangerCannotHaveValidTransactionsScreenedOut` is expected to fail.

**Found by.** A tester of the ABCI adapter, with real processes.

**Cause.** ProcessProposal says only yes or no to a whole block. `sift` offers each half of a refused block alone, so a transaction that needs an earlier one is refused. And if the parts pass but not their union, as when two transactions conflict,
it drops the later half until the rest passes, whoever sent that.

**What was tried, or considered.**

| Measure | Why not |
|---|---|
| Offer each part behind all that has been kept | It was tried, and keeps every valid transaction. But junk cannot be told from the next of a sequence without all before it. With 10,000 valid transactions between 10,000 pieces of junk, which fit in one block, it offered 200 million transactions in place of 307,000. At a signature check each, that is hours on every validator. |
| The same within a budget, and the present rule beyond it | Junk is free, so the stranger sends enough to spend the budget. |
| Offer each envelope's sender's transactions together | That bounds the cost, and would mend the case above. But two senders can still conflict, as by copying each other's bytes, and to find each conflict takes the whole prefix again. |
| Offer each part behind what is kept, and end the block once that has been offered some thousand times | Argued, and not built. It bounds the work, but a stranger could cut each full segment of any ABCI application into hundreds of blocks, also of those that judge each transaction alone. A limit on a block's gas would still screen others out. |
| End the block at each refusal, so that what was kept is committed | Each piece of junk would cost a block, with its synced writes. |

Each of these also changes which transactions run. A node that replays an old block would reach another hash, so it needs a rule that begins at an agreed height, and the old rule kept for the heights before. None was worth that.

**What to do.** The adapter never calls CheckTx, so a mempool serves nothing here. Without one, as in `examples/cosmos`, the SDK accepts every block and rejects each bad transaction in FinalizeBlock. On a running chain that change alters results, so make it at [an upgrade](../../../docs/run/operations.md#upgrading).
