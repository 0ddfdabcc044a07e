# Foundry and Hardhat could not send to an instance without a coin

**Found** by a model that tested 4d36357a (clients-1). With the handbook's config, each of their transactions failed for lack of funds.

**Cause.** Both offer a tip even where the gateway quotes none, and nobody has a coin to pay it with.

**Fix.** Under rules 2, a sender without coins pays no tip in an instance without `coin`. The gateway admits such a transaction if the config has no `balances` either, and its receipts there show a price of zero.
The gateway cannot mend this alone, since the tip is signed.

**Cost.** It takes a vote for rules 2. A contract sees a `tx.gasprice` of zero.

**Tests.** `TestASenderWithoutCoinsPaysNoTipUnderRules2`, `TestATipNeedsNoFundsWhereThereAreNoCoins`.
