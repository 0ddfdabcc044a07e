# A bundle that had paid was reported as "not sent", and a rejected one could pay later

**Found** by models that tested 4d36357a (evm-9, leads-3). viem repeated `megablock_sendBundle` after a timeout. The first request applied, so the repeat's dry run failed, and the caller heard only "not sent".
And any client could copy a rejected bundle from the chain, and have the gateway send it again.

**Cause.** The gateway remembered nothing of its bundles.

**Fix.** It signs a bundle once, and syncs those bytes under the bundle's EIP-712 digest before it sends them. A repeat sends the same bytes, or gets the stored outcome. Requests for one digest take turns.
It signs anew only after a proven lapse, or a receipt that says that the bundle never ran. Records are never removed otherwise, so they outlast any deadline.
If it has no record and the signer's nonce is used, it says that this very bundle may have used it.

Indexing applied legs by their digest, as was proposed, says nothing of a first request that is still under way. An idempotency key on the chain has a bounded life and a price, and a signed deadline has neither.

**What is left.** Whoever removes the index also removes these records, so a rejected bundle can then be relayed again until its deadline.

**Cost.** Two syncs of the index and one request for the height, for each bundle. About 150 bytes of the index stay.

**Tests.** `TestEveryRepeatOfABundleGetsItsOneOutcome`, `TestARejectedBundleStaysRejectedAfterAPowerLoss`. A step of `evm/e2e/tools.mjs` had demanded the error for a repeat, and now demands the first outcome.
