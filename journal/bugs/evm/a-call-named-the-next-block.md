# A call at `latest` gave the old state under the next block's number

**Found** by a model that tested 4d36357a (evm-2). An indexer that read balances and `block.number` in one call, and added the logs of later blocks, missed a block's payments.

**Cause.** Every call at a named block ran as a transaction would, in a new block.

**Fix.** Only a call at `pending`, and an estimate, do that now.

**Cost.** A call at `latest` on an idle instance sees that block's time, as on Ethereum.

**Test.** `TestOnlyAPendingCallAndAnEstimateRunInTheNextBlock`.
