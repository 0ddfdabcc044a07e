# The SQL index: whole heights, in the database's own transactions

## The problem

A back office reads SQL, and only Go programs could verify anything. An index must hold exactly the chain's events after any crash, and a statement drawn from it must agree with the proven balance.

## The choices

None of the options that lost was built, so they have no figures.

| Question | Chosen | What lost, and why |
|---|---|---|
| Where is the progress kept? | In a table, updated in the transaction that writes the rows. The update names the height that it expects, so a second indexer stops. | A file beside the database, with inserts that ignore duplicates. Readers could see half a height, and `COPY` cannot ignore a duplicate. |
| How are rows written? | `COPY` for PostgreSQL. One commit takes the heights that have queued, up to 50,000 transactions. | A commit for each height makes a backfill wait for one sync a height. |
| Which SQLite? | A driver in pure Go. | The usual one needs cgo. |
| Where do movements come from? | `apps/ledger` derives them from a leg's verified call and events. | Reading balances at each height would cost a proven read for each account. |
| Whose names do columns get? | Those of a schema that the charter commits to. Otherwise the fields are numbered. | A node's word for a schema would let it relabel an amount. |
| What does a statement prove? | That all the account's movements lead from proven opening balances to proven closing ones. | Trusting the tables, which anyone with access to the database can edit. |

`--once` is off by default, so that the index stays current. It is for a job that runs now and then.

## Tests

`e2e/doors/index_test.go` kills the indexer at random, on SQLite and on PostgreSQL, and compares the tables with the chain.
