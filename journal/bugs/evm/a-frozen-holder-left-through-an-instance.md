# A frozen holder passed its tokens to a friend inside an instance

**Known** at 4d36357a (K39), and shown by a model. The friend then withdrew them.

**Cause.** The kit bars only what a leg's account gives to the purse or takes from it. A token knows its holder only by a hash of the account, and asks no policy.

**Fix.** Under rules 2 a freeze leaves a record under the token and that hash. After each message the instance looks up the payer of each `Transfer` in its logs, and asks the kit whether that account is barred.
A leg is then rejected, and an Ethereum transaction fails. That also covers a friend who was approved before the freeze.

Having `Asset` ask the policy, as was proposed, would replace code in the first state, and change the gas of every transfer.

**Still open.** An order cannot name an Ethereum key or a contract, and nothing can be seized in an instance. Both need new methods. `TestAnIssuerSeizesTokensInAnInstance` is marked.

**Cost.** One read for each `Transfer`. `BenchmarkTransfer` on four shared cores took 46, 49 and 67 µs without it, and 48, 48 and 54 with it, so the difference is below the noise. A freeze from before the vote must be sent again. A gateway's `eth_call` does not see the bar.

**Test.** `TestAFrozenAccountsTokensStayWithItUnderRules2`.
