# An ABCI application failed for ever to import a state beyond the halt height

**How it showed.** A validator that had pruned was away for an upgrade at height 160, lost an ABCI application's data, and came back with the earlier release. The application tried again and again to import height 205,
and the node neither voted nor stopped. Its peers had all of history.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** An ABCI application imports a snapshot and runs the blocks since, which here had the next release's rules. Only an import that no peer served made the node fetch again what it had pruned.

**Fix.** A failed import beyond the halt height does so too, and the application replays up to that height. `status` says so. The next attempt comes a second later, since the backfill yields to imports.

**Still open.** If the peers have pruned as well, the node does not stop by itself, and `status` tells the operator to stop and upgrade it. To stop without the application, the node would have to know that no peer
will ever supply those heights, and that the import failed for its rules and not by a crash. After a wrong guess the next program could be left with neither a snapshot nor heights that it can run.

**Tests.** `TestAnApplicationThatFailsToImportBeyondTheHaltHeightReplays`. `TestANodeHaltsBesideAnApplicationThatCanNeitherImportNorReplay` is expected to fail.
