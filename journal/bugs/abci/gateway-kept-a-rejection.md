# `comet-rpc` reported the rejection of bytes that had applied

**Known** at 5083a1bd (K60). A payment was rejected without spending its sequence, as for an unpaid fee. Its payee took it from the history and had it applied later. A lookup still gave the rejection.

**Cause.** The gateway knew only its own envelopes.

**Fix.** Before it reports a rejection, it reads the application's history from the height at which it first checked those bytes to the newest, and gives the result of any copy that has applied.
It keeps its place, so no height is read twice. If it cannot finish, the fate is unknown.

A copy may also have applied before that first check, and the SDK takes the fee before it looks at the sequence. So a lookup gives a rejection only if a simulation once got as far as the messages.
And what the simulation rejects for its fee or its payer is now refused unpublished, as by CheckTx.

A table of hashes in the adapter was not built. It would grow without bound outside the app hash, and would refuse the owner's own retry.

**Code 32.** A reading of the first fix found that it took any module's code 32 for a wrong sequence. Receipts and refusals have no codespace, and adding one would change results. The gateway now goes by the SDK's words in the simulation.
If no simulation was possible, a receipt with code 32 still leaves the fate unknown, which is then true.

**Cost.** A sync and at least one page of history for each rejection that is reported. A first lookup long afterwards reads all that the application has done since.

**What no gateway can prevent.** Bytes that were ordered are public, and the application alone decides whether they may apply later. It cannot tell its signer's retry from a stranger's, since the bytes are the same.
So a rejection is the result as of the lookup, as on the application's own chain.

**Tests.** `TestARejectedTransactionThatAStrangerHasAppliedIsNotCalledFailed`, `TestBytesThatMayHaveAppliedBeforeTheirBroadcastAreNotCalledFailed`, `TestAnUnpaidFeeIsNotPublished`, `TestAnotherModulesCode32IsNoWrongSequence`.

## Two more ways

A model-run test at 9270abea found both.

**A repeat was refused with code 32, although a copy had applied** (jetty-1). The first broadcast had outlasted its caller, so nobody had searched. The simulation then refused the repeat, and a refusal was never searched for.
The gateway now searches before it refuses bytes that it has itself published. Test: `TestARepeatIsNotRefusedOnceACopyHasApplied`.

**An unordered payment that had applied was called rejected** (jetty-6). The SDK's simulation does not know whether such a one has run, so its success showed nothing about earlier copies.
The fate of a rejected one is now unknown, in a broadcast too, unless the gateway finds the copy. Test: `TestAnUnorderedPaymentThatMayHaveAppliedIsNotCalledFailed`.
So is that of bytes which were screened out without a simulation, since a ProcessProposal may check sequences (jetty-5). Test: `TestScreenedBytesThatMayHaveAppliedAreNotCalledFailed`.
