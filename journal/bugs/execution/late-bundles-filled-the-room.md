# Bundles that could never run shut their payer out

**Found by** a model-run test of the core at 35f00689 (watch-4).

**How it showed.** An application hung for 5 s, while 4 MiB of one payer's bundles passed their `not_after`. An idle chain then refused that payer's bundles for almost a minute.

**Cause.** A late bundle waits for its expiry, and admission counted it like any other.

**Fix.** Admission leaves late bundles out of a payer's and an application's room, up to seven eighths of the bound at which ordering refuses. To end them at once would change results.

**Cost.** Each height reads the waiting bundles in pages that have any with times. That was not measured. A payer with 7 MiB of late bundles still waits for their expiry.

**Test.** `TestBundlesThatCanNeverRunLeaveTheirPayerRoom`.
