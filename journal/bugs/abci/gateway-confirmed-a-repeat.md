# `comet-rpc` confirmed a write that it never sent

**Found by** a model-run test of clients and connectors at 5083a1bd (connectors-2).

**How it showed.** `door=open`, `door=shut` and `door=open` each gave code 0, and the door stayed shut.

**Cause.** The gateway answered a repeat of applied bytes with their first result. That is right only where a sequence makes the bytes one payment.

**Fix.** Unless the bytes are a Cosmos SDK transaction, a repeat fails with CometBFT's own error. A lookup still gives the first result.

**Test.** `TestARepeatWithoutASequenceIsNotConfirmed`.
