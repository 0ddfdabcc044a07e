# The ABCI adapter deleted a state that it did not expect

**How it showed.** A command that missed the state, for lack of one flag, reported block 0. The adapter emptied its journal and removed `state/`. An upgrade makes that mistake on every validator at once,
and on a chain older than its retention nothing was left. A journal that looked empty, after one flipped bit or a lost marker file, had the same end. So had an import that failed or was killed.

**Found by.** The review of b06c467, with a wrong command in one test and a damaged journal in another; the record does not say who found the later faults.

**Cause.** The adapter took the lack of a record for proof that the state was debris, and it deleted the old state before it had a new one.

**Fix.** A state is deleted only for a new one that has been checked. The old one is renamed while the new one is built, and a start puts it back. Only a directory of the adapter's own making, `state.unrecorded`,
says that a state is unfinished. It is no record in the journal, since a cut log could bring such a record back. In any other case that it cannot explain, the adapter stops and names the remedies.
A start no longer deletes blocks either: the state that a wrong command missed may be ahead of settlement, and needs them when the right command is back.

A first fix let an application at block 0 run on from the journal. With a command that keeps nothing, that hid the mistake until the journal had forgotten block 1. So the journal now forgets only
[what the application has been seen to do without](abci-saves-were-guessed.md).

Two moments of an import were still open to a kill. While the old state was being deleted, which may take minutes, it kept the name by which a start deletes the new one, so both were lost. It is now renamed first.
And the new state counted before the journal had noted its snapshot, so that the copy could neither serve that nor be rebuilt from it, and one that had saved nothing never started again. The note now comes first.
Tests: `TestAnImportStandsWhileTheOldStateIsDeleted`, `TestAKillAmidAnImportLeavesAWayToRebuildTheState`. A kill while the journal is rewritten still costs both states, but only time: the node had given up the old one, and its peers have served the new.
The application comes back at height 0, and the node imports again, which after the last writes means to fetch the chunks again too. Real nodes that were killed there, on a pruned chain, came back with the right state and voted.

**Tests.** `TestAnABCIApplicationThatMissesItsStateDoesNotLoseIt`, `TestACommandThatMissesTheStateCostsNothing`, `TestAStateThatTheJournalCannotExplainIsLeftAlone`, `TestAnImportThatDoesNotEndLeavesTheOldState`, `TestAKillAmidAChangeOfStateNeedsNoOperator`,
`TestTheJournalForgetsNothingOfAnApplicationThatIsNotSeenToSave`, `TestADamagedJournalDoesNotCostTheApplicationItsState`, `TestAnyDamageEndsInARecoveryOrAClearStop`.
A failed write of the journal was a panic, and now ends the adapter with a remedy: `TestAFailedWriteEndsTheAdapterWithARemedy`.

**Cost.** An import needs room for two states. An application that loses `state/` and keeps its journal, past 4,096 blocks, now waits for its operator. The journal of one that neither saves nor takes snapshots grows without bound.
