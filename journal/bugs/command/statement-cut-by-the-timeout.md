# The network's timeout cut a long statement short

Found by a model-run test at 5083a1bd (leads-9).

A CSV of 1,600,000 movements ended in mid-line after 30 s.

**Cause.** The SQL shared the deadline of the questions to the nodes.

**Fix.** Each question has the timeout, and the SQL has none. It still reads the account's whole history twice.

**Tests.** `TestAStatementReadsItsIndexAfterTheTimeout` and `TestAStatementOutlastsTheTimeoutButNotADiagnosis`.

**What remains.** In a model-run test of that fix (folio-4), the first reading outlasted `history.reads`, and the statement failed as pruned. It could learn the assets and prove their balances first. That was not tried.
`TestAStatementProvesItsBalancesBeforeItReadsTheMovements` shows the order.
