# An application that could not be started at its installation stayed down

**Found by** a model-run test of the fixes to 5083a1bd, as a lead.

**How it showed.** The council installed a built-in application while `config.toml` had a slip. It stayed down after the slip was mended, until the node was restarted.

**Cause.** The node tried to start it once.

**Fix.** It tries every second. One with an `address` still needs a restart.

**Test.** `TestAnApplicationThatWasInstalledDuringASlipInTheConfigStartsOnceThatIsMended`.

**Beside that,** `megablock app NAME` overwrote the operator's `MEGABLOCK_READS` and `MEGABLOCK_MEMORY` with the home's: `TestAnApplicationBesideItsNodeKeepsItsOperatorsTuning`.
