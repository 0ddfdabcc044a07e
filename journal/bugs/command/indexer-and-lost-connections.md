# Three ways in which PostgreSQL's faults stopped the indexer

Found by a model-run test of the connectors at 35f00689.

| Find | What showed, and why | The fix | Test |
|---|---|---|---|
| edges-1 | After it had once reached a standby, every write failed, since that connection went back to the pool. | A failed write drops its connection, and an indexer takes only a server that can write. | `TestAnIndexerLeavesAConnectionThatCannotWrite` |
| edges-2 | A write whose connection was lost unnoticed kept its lock on `progress`, also past a restart of the indexer. | Each write tells the server its own deadline, with `SET LOCAL`. That costs a round trip. | `TestAWriteThatIsCutOffDoesNotLockTheNextOut` |
| edges-6 | A restarted indexer exited as a second one, when its predecessor's last commit came late. | It may be overtaken once, before its own first write. | `TestAnIndexerGoesOnAfterItsPredecessorsLateCommit` |
