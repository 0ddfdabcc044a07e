# An ABCI application that saved late lost settled transactions

**How it showed.** CometBFT's test application, saving every second block, was idle until history was pruned. After a clean restart of all four validators, a transaction with a receipt was never served again.

**Cause.** The adapter calls a height durable once its journal has it, and the node prunes on that word. But at a start the adapter went back to the application's block, and deleted the later ones from the journal.

**Fix.** A start runs the lost blocks again from the journal, from the genesis or the imported snapshot if need be. It compares each app hash before it commits the block, so a program with other rules cannot spoil the state.
Under `megablock conform` it refuses instead, or the check would no longer find an application that does not save.

**Tests.** `TestAnABCIApplicationThatSavesLateLosesNoReceipt`, `TestAnApplicationThatLostEverythingGetsItBack`, `TestAStateThatTheJournalCannotExplainIsLeftAlone`.
`TestAnApplicationThatLostBlocksGoesBackToASettledHeight` demanded the loss. Its successor is `TestAnApplicationThatLostBlocksGetsThemBack`: the same history must give the same root, now without the node's help, and go on like a copy that never stopped.

**Rare savers.** At first any file counted as saving, so an application with only a lock file, or one that saves every 5,000 blocks, still lost its state. Now the adapter looks at the files' sizes and times every 1,024 blocks,
and forgets no block until they have changed after it: `TestTheJournalKeepsWhatARareSaverHasNotSaved`, `TestTheJournalForgetsOnceARareSaverHasSaved`.
At first it did not look behind a symbolic link, and so never forgot for an application whose files were on another disk: `TestTheJournalForgetsWhatIsSavedBehindASymbolicLink`.

**Cost.** A start may run every block since the last save, and the journal grows until the next. After a start it may hold 1,024 blocks more. Queries wait for each look.

**Still open.** ABCI cannot ask what is saved. An application that writes a log there and saves too rarely looks like one that saves every block, so only a journal that never forgets would save it, and that would fill
the disk of every sound one. Its `RetainHeight` is no help, since most leave it at zero. It breaks ABCI's rule, and `conform` fails it. The README lists it.
