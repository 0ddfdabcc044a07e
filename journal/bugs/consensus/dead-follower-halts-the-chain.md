# A dead follower halted a chain whose validators all ran

**How it showed.** One listed follower was down, one validator of four had a new disk, and another rebooted. Nothing committed, and no status named the follower.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-5).

**Cause.** A validator without a record refused every greeting until it had heard its followers, for the sake of others' recoveries. So the rebooted one lacked a witness.

**Fix.** It answers, and says that its followers are unheard. Only `recover-signer` waits on that, and both statuses say so.

**Cost.** None.

**Tests.** `TestADeadFollowerHaltsNoChainWhoseValidatorsAllRun`.
