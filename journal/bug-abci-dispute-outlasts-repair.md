# Mending an ABCI application did not end a dispute

**How it showed.** Two validators of four had a faulty release. Their operators mended it and did as the handbook says. `megablock replay` showed the old root and no difference, and the chain stayed halted.

**Cause.** The application had committed the disputed block, so the journal answered for it, and the mended program never ran it.

**Fix.** A replay, which alone asks such an application for a trace, is never answered from the journal. The adapter moves the state aside, builds the settled block anew from the newest snapshot or the genesis, checks every hash
on the way, and runs the segment. The journal then has the new result for the node. If there is no such start within 4,096 blocks, the replay fails, changes nothing, and names two other ways. The alarm says to replay.

Going back whenever the program has changed was rejected: the adapter cannot see a change behind a wrapper or in a configuration file. Going back at every start would make each restart of a busy application a restore.

**Tests.** `TestMendingAnABCIApplicationEndsADispute`, `TestMendingAnABCIApplicationEndsADissent`, `TestAReplayRunsACommittedBlockWithTheMendedProgram`, `TestAReplayThatCannotGoBackSaysSoAndChangesNothing`.

**Cost.** A replay takes as long as a restore, and drops the versions of the state from before the snapshot. An old application without snapshots needs its own rollback, a backup, or a copy of another node's directory
(`TestABackupOrAnotherNodesDirectoryEndsADispute`). The README lists that as open.
