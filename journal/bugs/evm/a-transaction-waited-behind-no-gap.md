# An acknowledged transaction waited behind a gap that was not there

**Found** by a model that tested 4d36357a (evm-3, evm-5). A transaction with exactly its account's nonce was never sent. It followed an EIP-7702 delegation, or a restart had brought it back into an index that lacked its sender's earlier ones.

**Cause.** The pool learnt nonces only from the transactions in its blocks.

**Fix.** Each second the gateway reads the proven nonce of up to 256 senders that wait behind a gap, if the instance has run anything since their last read. A repeat of a transaction also passes on the nonce that it has read.
Following the authorizations of each included transaction would be quicker, but misses a `CREATE` by a delegated account, and the restart.

**Cost.** Such a transaction waits up to a second. Senders without a gap cost nothing.

**Tests.** `TestATransactionAfterADelegationIsSent`, `TestAnIndexThatBeganLateKnowsItsSendersNonces`.
