# `comet-rpc` reordered an account's transactions, and published those that then failed

**Found by** a model-run test of outside programs at 5083a1bd (outside-14).

**How it showed.** Of 40 payments with rising sequences, up to 39 failed with code 32. The payee could take the first of them from the history, and have it applied.

**Cause.** Each broadcast made its own `Submit`, which the client spreads over the validators' lanes.

**Fix.** A transaction is sent only when every earlier one that may share a signer has a receipt, or has lapsed. The signers come from the SDK's `AuthInfo`. Where they cannot be read, it waits for all.
The gateway then has the application simulate it, and refuses a wrong sequence without sending it, as CheckTx would.

The order of arrival was not enough. On a crowded machine 6 of the 40 were refused, probably since one broadcast overtook another on its way in. Those that wait are now sorted by sequence: `TestABroadcastThatWasOvertakenGoesFirst`.
One that overtakes the very first is still refused, unpublished, as CheckTx would.

**What was rejected.** One lane keeps the order only until a hedge, a retry or that validator's failure. One queue for all accounts would bound the whole gateway to a few transactions a second.

**Cost.** An account settles one transaction for each receipt's wait, and each transaction costs one more query.

A transaction that is rejected without spending its sequence is public, and [may apply in another's envelope](gateway-kept-a-rejection.md) (K60).

The gateway also listens only on loopback now, since it reads and spends as its member for any caller (K72).

**Tests.** `TestAnAccountsTransactionsKeepTheirOrder`, `TestAnAccountWaitsForNoOther`, `TestAnEarlySequenceIsNotPublished`, `TestBytesThatAppliedInAnotherEnvelopeAreNotCalledFailed`.

## An unordered transaction went first

A model-run test at 9270abea read this beside jetty-6. An unordered transaction has the sequence 0, so the outbox sorted it ahead of its signer's waiting ones, whose money it could spend, or which were to fund it.
It now keeps the place at which it came. `TestAnUnorderedPaymentKeepsItsPlace` fails without that. It was not staged on real processes.
