# An upgrade after going back to an earlier release counted as a reboot

**Found by** a model-run test of the stints, by reading (anvil-3).

**How it showed.** In a test of consensus, with one of four down, the chain stood once a validator started with a memo as the earlier release writes it.

**Cause.** That memo has no stint, so every stint that peers showed was news, the machine's own former one too.

**Fix.** The machine notes in `signer/` the last stint in which it had a memo. For a memo without one, only later stints are news. A spare's are later.

**Cost.** One more sync after a reboot, for which nothing waits.

**Test.** `TestAnUpgradeAfterGoingBackToAnEarlierReleaseIsNoReboot`. It was not run with real processes.
