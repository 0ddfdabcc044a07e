# An ABCI application failed for ever to import a state beyond the halt height

**How it showed.** A validator that had pruned was away for an upgrade at height 160, lost an ABCI application's data, and came back with the earlier release. The application tried again and again to import height 205,
and the node neither voted nor stopped. Its peers had all of history.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** An ABCI application imports a snapshot and runs the blocks since, which here had the next release's rules. Only an import that no peer served made the node fetch again what it had pruned.

**Fix.** A failed import beyond the halt height does so too, and the application replays up to that height. `status` says so. The next attempt comes a second later, since the backfill yields to imports.

**If the peers have pruned as well** (K21), the node did not stop. It now halts without that application once an import has failed and no peer may have its next height. It exits with 1, and says so.
The import may have failed by a crash and not for its rules, but the halt changes nothing, so the same release can simply be started again.

**Tests.** `TestAnApplicationThatFailsToImportBeyondTheHaltHeightReplays`, `TestANodeHaltsBesideAnApplicationThatCanNeitherImportNorReplay`.
