# An archive deleted an ABCI application's past when it took a snapshot

**How it showed.** An archive with a Cosmos SDK chain was away for longer than the validators' retention, and came back by a snapshot. Balances that it had answered were refused as pruned, and the files that held them were gone.

**Found by.** A tester of the ABCI adapter, with real processes.

**Cause.** ABCI restores only into an application without state. The adapter deleted the old state, with all its versions, and emptied the journal, on an archive as on any node. A replay from a snapshot deleted the state too.

**Fix.** An archive copies the journal to `past.N` while that still describes the old state, and moves the state there in place of deleting it. A start after a kill finishes the move.
It keeps no state of the genesis, which each import that is cut short leaves.
The rebuilding of an application that saves too rarely deleted its state as well. It recurs every 4,096 blocks, so an archive does without it.

**A bug in the fix.** For a while the journal noted the snapshot of the last replay, and a repeated one deleted the state, to save a copy. A tester of that fix, with real processes, moved `past.1/state` back between two replays, and the second deleted the only past.
The adapter cannot know what an operator has put in `state/`, so the shortcut is gone, and a repeated replay costs a spare copy. Test: `TestASecondReplayKeepsThePastThatAnOperatorHasMovedBack`.

**A gap in the fix.** The same tester ran an application that keeps no files. Its past is in the journal alone, which an import emptied, since an empty state counted as no past.
It now counts like any other. Test: `TestAnArchiveKeepsTheJournalOfAnApplicationWithoutFiles`.

**Still open.** The past is kept, but not served. That takes a second process of the application for each such directory, at another address, which a command with `--address` cannot have. It was not attempted.
`TestAnArchiveReadsAnABCIApplicationsPastAfterAnImport` is expected to fail. An operator can [start a second adapter](../../../docs/use/abci.md#an-archives-past) on the directory, which was tried with the SDK chain.
A copy of the archive with that directory in place of the application's was tried in vain: the node wants to restore the application, and answers nothing for it meanwhile.

**Cost.** Each import, or replay from a snapshot, leaves a state and a journal on an archive's disk until the operator deletes them. On an archive, the journal of an application that only takes snapshots grows, and each start runs all of it again.

**Tests.** `TestAnArchiveKeepsTheStatesThatItsImportsReplace`, `TestAnArchiveKeepsTheStateThatAReplayFromASnapshotReplaces`, `TestAKillAmidAnImportDoesNotCostAnArchiveItsPast`,
`TestEachReplayFromASnapshotKeepsOneStateOfAnArchive`, `TestImportsThatAreCutShortKeepAnArchivesPastOnce`, `TestAnArchiveDoesNotRebuildARareSaverFromItsSnapshot`.

Two more ways to lose the past of an application without files have [an entry of their own](abci-kept-journal-lost.md).
