# `amend install` did not check that anyone has the program

**Found by** [a model-run attack on the charter](../../runs/attack-on-signers-and-charter.md) (K98).

**How it showed.** A misspelt name passed, and took one of the 64 parts for good.

**Cause.** No node said which programs it has.

**Fix.** A node's status lists them, and `amend` refuses an install unless a quorum has the program. A node of an earlier release lists none, and counts as having it. [No application is removed](../../decisions/format-3.md#choices).

**Cost.** A council that votes before its operators have configured the program needs `--force`. The status shows the names of sections in `config.toml`.

**Test.** `TestAnInstallThatNoValidatorCouldRunIsNotSent`, which was marked as failing and now runs on a real node.
