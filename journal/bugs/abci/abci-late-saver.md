# An ABCI application that saved late lost settled transactions

**How it showed.** CometBFT's test application, saving every second block, was idle until history was pruned. After a clean restart of all four validators, a transaction with a receipt was never served again.

**Found by.** The review of b06c467, by restarting four nodes that ran CometBFT's test application.

**Cause.** The adapter calls a height durable once its journal has it, and the node prunes on that word. But at a start the adapter went back to the application's block, and deleted the later ones from the journal.

**Fix.** A start runs the lost blocks again from the journal, from the genesis or the imported snapshot if need be. It compares each app hash before it commits the block, so a program with other rules cannot spoil the state.
Under `megablock conform` it refuses instead, or the check would no longer find an application that does not save.

**Tests.** `TestAnABCIApplicationThatSavesLateLosesNoReceipt`, `TestAnApplicationThatLostEverythingGetsItBack`, `TestAStateThatTheJournalCannotExplainIsLeftAlone`.
`TestAnApplicationThatLostBlocksGoesBackToASettledHeight` demanded the loss. Its successor is `TestAnApplicationThatLostBlocksGetsThemBack`: the same history must give the same root, now without the node's help, and go on like a copy that never stopped.

**Cost.** A start may run every block since the last save.

The journal could at first forget blocks that had never been saved: see [the next bug](abci-saves-were-guessed.md).
