# An archive deleted an ABCI application's past when it took a snapshot

**How it showed.** An archive with a Cosmos SDK chain was away for longer than the validators' retention, and came back by a snapshot. Balances that it had answered were refused as pruned, and the files that held them were gone.

**Found by.** A tester of the ABCI adapter, with real processes.

**Cause.** ABCI restores only into an application without state. The adapter deleted the old state, with all its versions, and emptied the journal, on an archive as on any node. A replay from a snapshot deleted the state too.

**Fix.** An archive copies the journal to `past.N` while that still describes the old state, and moves the state there in place of deleting it. A start after a kill finishes the move.

**Still open.** The past is kept, but not served. That takes a second process of the application for each such directory, at another address, which a command with `--address` cannot have. It was not attempted.
`TestAnArchiveReadsAnABCIApplicationsPastAfterAnImport` is expected to fail.

**Cost.** Each import, or replay from a snapshot, leaves a state and a journal on an archive's disk until the operator deletes them.

**Tests.** `TestAnArchiveKeepsTheStatesThatItsImportsReplace`, `TestAnArchiveKeepsTheStateThatAReplayFromASnapshotReplaces`, `TestAKillAmidAnImportDoesNotCostAnArchiveItsPast`.
