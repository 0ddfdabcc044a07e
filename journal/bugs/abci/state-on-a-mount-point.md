# An ABCI state on a mount point could not be built anew

**How it showed.** If `state/` was a mount point, the first start, imports and replays failed. So did the first start if it came from a container's image.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K8).

**Cause.** Each moves the directory aside.

**Fix.** Before the first such build, the files move to `state/adapter.states/state` on the same mount, which is `$ABCI_DATA` from then on. So the application never sees the old state, and nothing is copied. A start undoes a move that was cut short. An empty directory from an image is made anew.

**Still open.** A mount below `$ABCI_DATA`, or files from an image, still prevent an import or a replay. So does the lack of room for a copy.

**Tests.** `TestTheFirstStartTakesADirectoryThatCannotBeMoved`, `TestAStateAtAMountPointCanBeBuiltAnew`, `TestAKillWhileAStateMovesWithinItsMountCostsNothing`.
