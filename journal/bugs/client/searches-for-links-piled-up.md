# A second of lies stalled a Go client's subscriptions for minutes

Found by a model-run test of proofs at 5083a1bd (proofs-4).

A node answered 400 reads with a certificate that seemed to name unknown validators, and left `GetLinks` unanswered. Subscriptions then neither showed a payment nor failed.

**Cause.** Each such certificate queued a search for links of its own, of 3 s, and a subscription's call waited behind them all.

**Fix.** Callers share a search, so each waits for two at most. It costs nothing.

**Test.** `TestFalseCertificatesShareTheirSearchForLinks`.
