# An ABCI application that never saved filled the disk, or stayed down after a kill

**How it showed.** Its journal never forgot a block. If it had been restored from a snapshot, and was killed amid its next import, it never started again.

**Found by.** The record does not say who found it, or how.

**Cause.** Its state was the snapshot in the journal and the blocks since. But the journal had room for one snapshot, so the first chunk of a new plan deleted the old one. A replay did the same when it took the application's newest snapshot.

**Fix.** Chunks are collected under the next generation, and displace the kept snapshot only once a state has been built from them and checked. An application that [a restart](abci-saves-were-guessed.md) finds
4,096 blocks behind is rebuilt from its next snapshot, which the journal then keeps in place of the blocks before it.

**Tests.** `TestARestoredApplicationThatNeverSavesOutlivesAKillAmidItsNextImport`, `TestAnyKillAmidTheSecondImportOfAnApplicationThatNeverSavesNeedsNoOperator`,
`TestTheJournalOfAnApplicationThatOnlyTakesSnapshotsIsBounded`, `TestAKillAmidARestartCostsNothing`.

**Cost.** During an import the journal holds two snapshots. Such an application waits for a restore every 4,096 blocks or more. An import that an earlier release left unfinished begins again.

**Still open: one that takes no snapshots either.** No fix is possible. ABCI has no other call that yields a state, so after its process ends the state can only be computed from the blocks, and the adapter cannot tell
that any of them has ceased to matter: the application may remember every byte. To forget one is to lose data. To refuse further blocks at some size would stop the application for good, on every validator,
and the node's history would then keep those blocks in the journal's place. `TestTheJournalOfAnApplicationThatNeverSavesIsBounded` is expected to fail. `conform` fails such an application, and the adapter warns of it.
