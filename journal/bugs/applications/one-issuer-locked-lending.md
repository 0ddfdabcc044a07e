# One issuer locked every lending market (money-10)

A model found it. An issuer supplied almost 2^64 of its currency and borrowed some. Interest took that market's value out of range, and every method that accrues was `overflow` for good.

**Cause.** Interest raises a sum with no leg to reject, and each leg values all four markets.

**Fix,** under rules 5. A market takes no supply beyond 2^62, and no interest beyond 2^63. Valuing a market or a position saturates. That frees a market which is locked already, and keeps a borrower from escaping liquidation by collateral that overflows.
Skipping the markets in which an account has nothing would have left the honest suppliers of that currency locked in all four. Lowering the index until the value fits would have forgiven the attacker's debt.

The other eleven have no such sum. Their counters and totals grow only in a leg, which is then the one that is rejected, and their balances are bounded by what the node counts them as holding.

**Cost.** No result can change without a vote, so a locked network needs the motion for rules 5. An issuer can still issue itself collateral, which the reference now says.

**Tests.** `TestNoIssuerLocksTheLendingMarkets`, `TestTheNextRulesFreeMarketsThatAreLocked`.
