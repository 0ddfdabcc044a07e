# `broadcast_tx_sync` gave code 0 for a rejection

**Found by** a model-run test of outside programs at 5083a1bd (outside-4).

**How it showed.** CosmJS's `broadcastTxSync` accepted two payments with one sequence, and one applied.

**Cause.** The gateway left the code to a lookup, like CometBFT. But CometBFT gives CheckTx's code there.

**Fix.** Every broadcast gives the code and the log.

**Cost.** A receipt does not say whether CheckTx would have refused. So CosmJS now throws for a failed message too, where it returned a result with the code.

**Test.** `TestEveryBroadcastGivesTheCode`.
