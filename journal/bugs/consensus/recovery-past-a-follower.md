# A recovery of the signers went on from an older block, although a follower had the newest

**How it showed.** Every validator lost its disk, and a follower kept the chain. After `recover-signer` the validators began again at the genesis, which voided every receipt.

**Found by.** The record does not say who first saw it: the handbook admitted it, and the review of b06c467 listed it.

**Cause.** A recovery asked only validators. The handbook admitted that.

**Fix.** A validator whose record is lost asks each of its `mesh.followers` for the newest certificate. Until all have answered it neither recovers nor answers a greeting, so a validator that lists no follower waits too.
A greeting is now also answered with a certificate that history has handed over, and that is not yet the engine's tip.

**Tests.** `TestARecoveryGoesOnFromTheBlockThatOnlyAFollowerHolds` and, with real processes, `TestARecoveryVoidsNoReceiptThatAFollowerHolds`.

**Cost.** A follower that is down or hostile holds a recovery up until the operator takes it off the list. The status says which. An ordinary abstention waits for no follower.

**Rejected.** To give up on followers once a third of the power vouches. Validators that have just been recovered vouch too, and know nothing.

**Still open.** If no node has the newest block, nothing shows that it existed. `TestARecoveryVoidsNoBlockThatEveryNodeHasLost` is expected to fail.
And if the follower has [only its certificate](recovery-beside-a-bare-certificate.md), the chain halts there.
