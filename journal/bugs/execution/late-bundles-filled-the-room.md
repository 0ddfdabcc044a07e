# Bundles that could never run shut their payer out

**Found by** a model-run test of the core at 35f00689 (watch-4).

**How it showed.** An application hung for 5 s, while 4 MiB of one payer's bundles passed their `not_after`. An idle chain then refused that payer's bundles for almost a minute.

**Cause.** A late bundle waits for its expiry, and admission counted it like any other.

**Fix.** Under charter format 3, the first height whose time is past a bundle's `not_after` ends it as `expired`, and gives back its reference. Before that format, admission leaves late bundles out of a payer's and an application's room, up to seven eighths of the bound at which ordering refuses.

**Cost.** Each height reads the waiting bundles in pages that have a late one. That was not measured. Under format 2, a payer with 7 MiB of late bundles still waits for their expiry.

**Tests.** `TestBundlesPastTheirNotAfterEndAtOnce`, and for format 2 `TestBundlesThatCanNeverRunLeaveTheirPayerRoom`.
