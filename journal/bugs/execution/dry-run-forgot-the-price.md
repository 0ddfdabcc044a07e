# A dry run forgot the price

**Found by** a model-run test of the core at 720fe602 (tally-4).

**How it showed.** A `give` of all of an account's credit applied in the dry run, and was then rejected as `no_credit`, at a charge.

**Cause.** `State.Try` left out the charge that ordering takes before the reference.

**Fix.** It takes that too, and so can also say `unfunded`.

**Tests.** `TestADryRunPaysThePriceFirst`.
