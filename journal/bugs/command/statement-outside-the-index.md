# A statement gave another time's balance

Found by a model-run test at 5083a1bd (books-1).

For a period before the index it showed 1,000 USD where 100 was proven, and called that reconciled.

**Cause.** Each end of the period was compared with only one end of the index.

**Fix.** Such a period is refused. One that the index has only begun is not reconciled. An open one warns if the account has moved by a height that the home has seen, and stays reconciled, or no busy account's ever would be. A statement prints the times that it covers.
A warning whenever the home had seen any later height would have come with nearly every statement.
The first form compared only the balances of known assets, and a model-run retest showed it missing a first bond (payer-7). It now also reads the account's history.

**Tests.** `TestAStatementNoticesAnAssetThatCameAfterItsIndex` and `TestAStatementIsReconciledOnlyForAPeriodThatTheIndexHas`.
