# A rolled-back validator did not wait for a witness that was leaving

**How it showed.** A validator was rolled back and rebooted at the last height before another's removal. Only that one had seen its vote there. It voted again within seconds.

**Found by.** A model-run test of suspected double signatures at 5083a1bd (leads-2).

**Cause.** The greeting asked the roster two heights above the tip, and the key signs one above it.

**Fix.** All who must answer, and the five sixths, are now those of both rosters. That holds after a reboot, for vouching, and for both kinds of recovery.

**Cost.** A reboot at just that height, beside a dead quarter that is about to be removed, halts the chain until `recover-signer --gone`, as it does at every height before.

**Tests.** `TestARebootAtAnErasLastHeightWaitsForAValidatorThatIsLeaving`.
