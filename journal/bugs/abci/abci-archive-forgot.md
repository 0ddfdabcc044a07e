# An archive forgot an ABCI application's past after 4,096 blocks

**How it showed.** An archive ran a Cosmos SDK chain that prunes nothing. A balance at an early height was answered at block 3,900, and at block 4,212 refused as pruned, with the advice to ask an archive.

**Found by.** A tester of the clients and connectors, with real processes.

**Cause.** The adapter never read `MEGABLOCK_ARCHIVE`. It forgot the heights at which a block was the settled state, the block's span, together with the block.

**Fix.** On an archive the journal keeps every span. Memory holds the recent ones, as before, and an older one is found by bisection on the disk.

**Test.** `TestAnArchiveReadsHeightsWhoseBlocksItHasForgotten`.

**Cost.** An archive's journal grows by a record of about 20 bytes for each block. Spans that an earlier release has deleted do not come back, unless the application is replayed from the genesis.
