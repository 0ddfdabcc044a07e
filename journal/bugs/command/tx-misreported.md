# megablock tx misreported what a transaction did

**How it showed.** With its output on a full disk or a broken pipe, it failed although the payment had applied, and named neither the ID nor the outcome. It said "changed nothing" of an ABCI rejection that spent a sequence.
If it hung or was killed, there was no ID to look up. "Rejected" and "may yet settle" had the same exit status.

**Found by.** The review of b06c467, with tests of the command and of a Cosmos SDK chain.

**Cause.** The exit status was that of the last write, and the ID was printed only at the end, after the client had been closed.

**Fix.** Each signing is named on standard error before it is sent (`Transaction.Sending`). The status depends on the fate alone: 0 if it applied, 3 if it may yet settle, and otherwise 1. A receipt that cannot be written goes to standard error in short.
The command ignores SIGPIPE, and does not wait for `Close`. An ABCI application's own rejection is said to perhaps have spent something.

**Tests.** `TestAPaymentThatAppliedIsNotReportedAsABareFailure`, `TestAPaymentThatAppliedSucceedsThoughNothingCanBeWritten`, `TestAPaymentThatAppliedSucceedsThoughItsPipeIsBroken`, `TestAPaymentIsNamedBeforeItIsSentAndDoubtHasItsOwnStatus` and, in `examples/cosmos`, `TestARejectionThatSpendsASequenceIsNotSaidToChangeNothing`.

**Cost.** One more line on standard error, also with `--json`, and a new exit status.
