# An ABCI application that saves late stayed down after an upgrade by hand

**How it showed.** An application saved every 32nd block, and when it was stopped. A queued transaction crashed it on all four nodes, which were then stopped by hand and upgraded.
Its files were at block 31, and block 50 was settled. The new release ran those between to other hashes, and stayed down everywhere. No answer was wrong.

**Found by.** A tester of [the halt's backlog](backlog-across-an-upgrade.md), with real processes.

**Cause.** At each start the adapter gave the application its lost blocks, and the node then gave it the one that crashed it. So it was never stopped in good order, and never saved them.

**Fix.** A start that has given back settled blocks stops the application, and starts it once more, before it serves the node. The first turn of a crash loop thus saves all that is settled, and the adapter syncs that when it ends.

**Cost.** Such a start takes one stop and one start longer. An application that does not save when it is stopped runs its lost blocks twice.

**Still open.** One that lacks 4,096 blocks or more is not started twice: it may never save, and each start could then take hours more. Nor does this help if the earlier program never starts again after its crash.
The handbook's step covers both. For one that does not save even when it is stopped no fix is possible: only the earlier program can compute the settled state, and ABCI cannot make it write that down.
But if over a third of the power have saved, such a copy now [takes their snapshot by itself](lost-files-needed-an-operator.md) (K22): `TestALateSaverStartsAfterAnUpgradeByHand`.

**Test.** `TestALateSaverThatKeepsCrashingSavesWhatIsSettled`.
