# Abandoned queries filled an ABCI application's memory

**How it showed.** Queries with deadlines under a millisecond made kvstore grow by 4 MB a second.

**Found by.** The review of b06c467, by flooding a real node with queries.

**Cause.** The adapter hung up on an abandoned call, and CometBFT's socket server keeps a goroutine and its buffers for each such connection. Over gRPC, the server went on with any number of abandoned calls at once.

**Fix.** On both transports a connection has one call at a time, and that runs to its end unless the application is stopped.

**Tests.** `TestAbandonedQueriesLeaveNothingInTheApplication`, `TestAbandonedQueriesDoNotPileUpOverGRPC`.

**Cost.** A query that hangs holds up the later ones, and gRPC no longer answers several at once.
