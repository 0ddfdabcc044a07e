# A gateway's tips could never be spent

**Found** by a model that tested 4d36357a (evm-6). With `coin` and `--gas-price`, the tips lay as coins at the address of the gateway's account, and the dollars behind them stayed in the instance for good.

**Cause.** No leg can send value, and no Ethereum key has the address of a Megablock account.

**Fix.** Under rules 2, a `withdraw` of the coin's asset that fails first has Port change the account's whole coins into tokens, and runs again. The leg keeps one receipt and one nonce, so older gateways can index it. Coins from before the vote come free too.

Port's code is in the first state, so it stays. A value for `call` would change that method's arguments, and a new method is not needed.
Changing the coins at every `withdraw` is simpler, but a stranger's gift to a gateway's actor would then change its tokens in every bundle, and the gateway would refuse those.

**Cost.** It takes a vote for rules 2. Less than one unit, which is 10^12 wei, stays as coins.

**Test.** `TestAnAccountWithdrawsItsTipsUnderRules2`.
