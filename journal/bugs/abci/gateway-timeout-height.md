# A payment applied long after its `timeoutHeight`

**Found by** a model-run test of outside programs at 5083a1bd (outside-2).

**How it showed.** Signed with a limit of 14, a payment applied at height 58.

**Cause.** `status` gives the network's height, and the SDK compares the limit with the application's own block number.

**Fix.** The gateway reads the limit. It refuses the transaction with the SDK's code 30 once that has passed, and otherwise lets the envelope expire there.

**What was rejected.** The application's block numbers stand still while it is idle, so a limit in those might never pass.

**Tests.** `TestNoHeightAfterTheTimeoutOrdersATransaction`, `TestTheGatewayStaysOnLoopbackAndItsEnvelopesExpireWithTheirTransactions`.
