# `amend` gave a third of the power to a validator that could not sign

**Found by** a model that tested the operator's tools with real processes (t-ops-1).

**How it showed.** Two validators added a third, whose remote signer had never connected. `status --wait` returned there, `amend` passed its power without `--force`, and the chain halted.

**Cause.** A validator without power is excused from voting, and said nothing of its signer.

**Fix.** The status has `signer_absent`, and says so in words. A signer counts only once it has shown the charter's key. `status --wait`, `/readyz` and `amend` no longer excuse a validator without one. A node of 4d36357a does not report it.

**Tests.** `TestANewValidatorWithoutItsSignerIsNotReadyForPower`, and `TestASignersPortThatOthersCanReachNeedsHosts` for the field.
