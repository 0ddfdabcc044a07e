# Mending an ABCI application did not end a dispute

**How it showed.** Two validators of four had a faulty release. Their operators mended it and did as the handbook says. `megablock replay` showed the old root and no difference, and the chain stayed halted.

**Found by.** The review of b06c467, by following the handbook through a staged dispute; the record does not say who found the later faults.

**Cause.** The application had committed the disputed block, so the journal answered for it, and the mended program never ran it.

**Fix.** A replay, which alone asks such an application for a trace, is never answered from the journal. The adapter moves the state aside, builds the settled block anew from the newest snapshot, a copy of its files or the genesis, checks every hash
on the way, and runs the segment. The journal then has the new result for the node. If there is no such start, the replay fails, changes nothing, and names two other ways. The alarm says to replay.

Going back whenever the program has changed was rejected: the adapter cannot see a change behind a wrapper or in a configuration file. Going back at every start would make each restart of a busy application a restore.

**Tests.** `TestMendingAnABCIApplicationEndsADispute`, `TestMendingAnABCIApplicationEndsADissent`, `TestAReplayRunsACommittedBlockWithTheMendedProgram`, `TestAReplayThatCannotGoBackSaysSoAndChangesNothing`.

**Old applications.** At first a replay was refused past 4,096 blocks unless there was a snapshot, and also just after an upgrade, whose rules cannot run the blocks since the last one. ABCI cannot undo a block, so the only way
back is a state that was put by. The adapter now copies the files whenever it [has the application stopped](abci-saves-were-guessed.md) and there is no new snapshot, and at the first start under new rules.
The application runs ahead of settlement, so the newest copy may hold the disputed block. The one before stays, with the blocks since, until the newest is settled. A copy is used only if the application reports its block and hash from it.
It follows symbolic links out of the directory, so it shares nothing with the live state.

Tests: `TestAReplayRunsTheBlockOfAnOldApplicationWithoutSnapshots`, `TestAReplayRunsTheFirstBlocksAfterAnUpgrade`, `TestAReplayOutlivesTheLackOfPromisedSnapshots`, `TestACopySharesNothingWithTheFiles`.
The first had an application that never saves. The journal now keeps all blocks of such a one, so that would pass without any copy. It now has one that saves, and demands the mended root too.
For the same reason, the case "it has no snapshot" of `TestAReplayThatCannotGoBackSaysSoAndChangesNothing` has one that saves, and deletes its copy.

**Cost.** A replay takes as long as a restore, and drops the versions of the state from before the snapshot. An application without snapshots waits for a copy of its state at each restart, and takes two to three times the room.
A copy that would take over half of the free room is left out, with a warning. A replay then needs the application's own rollback, a backup, or another node's directory (`TestABackupOrAnotherNodesDirectoryEndsADispute`).
To link the files that look unchanged would make copies cheap, but is a guess from sizes and times.

**Still open.** A replay is refused if there was no room for the copy, and neither a replay nor an import can move a `state/` aside that [holds](abci-mount-below-the-state.md) a mount point. One that [is a mount point](state-on-a-mount-point.md), or [comes from an image](abci-state-from-an-image.md), has since been mended.
`TestAReplayRunsTheBlockOfAnApplicationThatHadNoRoomForACopy` is expected to fail.
Two cures for the mount point were weighed at first. To move the files into a directory within the mount shows the old state to an application that may empty its directory for a restore.
To copy them out and empty the mount needs the room on the smaller disk, makes an inexact copy the only one, and is stuck halfway at the first file that cannot be deleted. Both risk a state to spare the operator one change of a path.
