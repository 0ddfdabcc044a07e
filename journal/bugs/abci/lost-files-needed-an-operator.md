# An ABCI application that lost its files stayed down

**How it showed.** Past 4,096 blocks, an application whose `state/` was gone did not start until its operator acted.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K83).

**Cause.** The journal no longer led from the genesis, and the adapter tried nothing else.

**Fix.** If `state/` has no files at all, the newest copy takes its place. Without one, an application with snapshots starts anew and imports, and the old journal is kept beside the new one. A wrong command still changes nothing, since the files are then there.

**Tests.** `TestAnOldApplicationThatLosesItsFilesReturnsByItself`. Its case without a copy or snapshots is expected to fail: a new start would need all of history, which the adapter cannot know of.
