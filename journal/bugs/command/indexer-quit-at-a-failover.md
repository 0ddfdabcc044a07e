# The only indexer blamed another at a failover

Found by a model-run test at 5083a1bd (books-4).

It exited when a standby without its last commit took over.

**Cause.** Any progress other than the expected one counted as another indexer's.

**Fix.** Only a height above all that it has itself sent counts so. Otherwise it goes on from what the database has.

**Test.** `TestAnIndexerTellsAFailoverFromAnotherIndexer`.
