# The indexer failed behind PgBouncer

Found by trying 5083a1bd with PgBouncer 1.18, pooling by transaction. The second command failed with "prepared statement already exists".

**Cause.** The driver names its statements, and those stay on the server's connection when the pooler hands it on.

**Fix.** No statement is named. Rows go by `COPY`, so few statements run.

A statement also reads its movements twice, and a standby that lags could answer the second time. It now fails if their count differs. That was a lead from reading, and was not seen on real processes.

**Tests.** `TestPostgreSQLAsPeopleSetItUp` and `TestAStatementFailsIfItsLinesAreNotThoseThatItReconciled`.
