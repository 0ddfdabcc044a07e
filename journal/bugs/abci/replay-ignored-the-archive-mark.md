# A replay deleted an archive's ABCI past if the configuration said `archive = false`

**How it showed.** An archive dissented on an ABCI application, and its `config.toml` was put back from a backup that had `archive = false`. `start` refused that. `replay` did not: it rebuilt the state from a snapshot, deleted the old one with all of the application's past, and exited with 0.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** Only a node's start looked at `data/history/ARCHIVE`. A replay runs the application too, and told it that it was no archive's. So did `megablock app` beside a node. And the adapter knew only what its flag said, so one that an operator starts without `--archive` deleted the past at the next import or replay.

**Fix.** `replay` and `app` refuse as `start` does, before they run anything. An adapter that runs as an archive's leaves a mark of its own, and goes on as one for as long as that is there, with a warning if the flag is missing.
It does not refuse to start, since a repair may copy an archive's directory to a validator, whose application would then stay down.

**Cost.** One empty file. On a node that stops being an archive, or that has a copy of an archive's directory, the adapter keeps as much as an archive does until the operator removes that mark too.
An adapter has no mark until it has started once as an archive's with this release.

**Tests.** `TestNoCommandRunsAnArchivesApplicationAsThatOfAPlainNode`, `TestAnArchiveThatIsStartedWithoutItsFlagKeepsItsPast`.
