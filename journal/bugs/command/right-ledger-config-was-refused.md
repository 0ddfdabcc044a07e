# `amend` refused every right config of a ledger with assets

**Found by** a model-run test of the commands at 720fe602 (quay-4).

**How it showed.** It said that the ledger could not start, and with `--force` it started.

**Cause.** The check got only the name and the config, without what the ledger issues and holds.

**Fix.** It gets the whole section.

**Tests.** `TestAmendTakesTheRightConfigOfALedgerWithAssets`.
