# `comet-rpc` never learned a late result, and then called an applied payment failed

**Found by** a model-run test of outside programs at 5083a1bd (outside-3).

**How it showed.** The application paused for longer than `--timeout`, and the payment then applied. The client broadcast the same bytes again, and `getTx` gave code 32.

**Cause.** The gateway forgot a transaction whose `Submit` had failed, though the error has the envelope's ID.

**Fix.** The timeout ends only the caller's wait. The gateway sends the envelope again, and looks it up, until it has a receipt or has certainly lapsed, and a repeated broadcast joins that wait. At most 1,024 are followed.

**The first fix only looked it up.** A model-run test of that fix (gate-2) showed that a transaction which no node had admitted then waited 29 s for its expiry, and that nobody heard why. The caller now also gets the last setback.

**Tests.** `TestWhatNoNodeAdmittedIsSentAgain`, `TestALateResultIsLearned`, `TestALostEnvelopeHoldsUpItsAccountOnlyUntilItExpires`, `TestOnlySoManyTransactionsWait`.
