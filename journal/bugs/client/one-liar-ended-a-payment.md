# One node's word made the client give a payment up as unfunded

**How it showed.** `TestTheClientPaysOnceAndReadsTrulyAmongLiars` failed with "gave up after 5 attempts: unfunded: a lie". The payment had 1,000 tries, and settled. The error did say that it might.

**Found by.** A run of `.ci/run` on a crowded machine, where more payments reach a fifth attempt. The liar draws its codes at random.

**Cause.** An `UNFUNDED` refusal lowered the tries to five, whoever gave it and however the first four had ended.

**Fix.** It takes five such refusals, from over a third of the power, from every endpoint, or from eight. The client turns first to endpoints that have not said so.
To demand a third alone would take a sender without credit through all 20 tries on a large network, which outlasts the commands' 30 s. So eight lying endpoints can still end a payment early, in doubt.

**Test.** `TestOneValidatorCannotEndAPaymentAsUnfunded`.

**Cost.** With 15 or more equal validators, a sender without credit hears of it after six to eight attempts, not five.
