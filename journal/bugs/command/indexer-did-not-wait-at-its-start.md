# The indexer did not wait at its start

Found by a model-run test at 5083a1bd (books-8 and record-6).

It exited within 100 ms if the database or the nodes were down, whatever `--timeout` said.

**Cause.** It tried each once.

**Fix.** It repeats both until the timeout, unless PostgreSQL names a lasting cause or a node has another genesis. A mistyped host now takes the whole timeout to report.

**Test.** `TestPostgreSQLAsPeopleSetItUp` and `TestAnIndexerAwaitsItsNodeAndAStatementHasTheIssuersDecimals`.
