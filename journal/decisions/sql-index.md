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

## Measured

At 65bceb7f on a quiet machine of 32 cores, three runs each.

**The indexer** followed `trial run workloads/steady.json --shorten 40 --validators 4 --cores 4 --client shipped`, with `--home` naming the first validator's and a PostgreSQL with Debian's defaults on the same machine.
At 30,000 a second it was 0 to 2 heights behind in every sample, one each 5 s, and used 0.5 to 0.6 of a core. Each run ended with 1,649,858 transactions, which are the trial's 1,649,854 and the four validators' adoptions.
A minute says nothing about tables whose indexes have outgrown memory.

**The TypeScript client** ran `clients/typescript/test/benchmark.sh bin/megablock 10`.

| Keys | Offered 3,000: p99 in ms | Offered 8,000: settled a second |
|---|---|---|
| 1 | 197, 175, 173 | 4,052, 5,192, 4,664 |
| 2,000 | 191, 185, 195 | 3,724, 4,274, 3,933 |
