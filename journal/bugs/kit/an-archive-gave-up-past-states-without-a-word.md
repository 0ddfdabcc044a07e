# An archive that had lost one directory gave up past states without a word

**Found by.** A model that tested the operator's tools at 4d36357a (ops-7).

**How it showed.** Without `archive/`, the ledger began a new one, and all earlier states were `PRUNED`. Without `state/`, on an archive that lacked height 1, it imported the newest state, and skipped heights that a backup could have run. Both nodes were ready.

**Cause.** Nothing outside `archive/` said that there had been one. And nothing told an import that it would pass over what a lost state could have run.

**Fix.** The kit keeps a note, `archive.guard`, beside the two. While it exists, a state does not open without its archive. A start that finds an archive and no state notes the archive's height in `state.lost`,
and the state takes no ranges below that. Each error names the remedies, and the operator who accepts the loss removes the note. A replay from the genesis needs no such word. A mark in the state's label would have been lost with `state/`, and 4d36357a could not have read it.

**A bug in the fix.** At first any state below its archive's newest height took no ranges. A model that tested it killed an import between its two writes, which leaves just that, and the application then waited for its operator although nothing was lost.
So a loss is now noted when it is seen, and not inferred: `TestAnArchiveWhoseImportWasCutShortImportsAgain`.

**Cost.** In those two cases the application now waits for its operator. The first note is written at the first start of this release, so a loss of `archive/` before that is not seen.

**Tests.** `TestAStateDoesNotOpenWithoutItsArchive` and `TestAnArchiveThatHasLostItsStateSkipsNoHeightsUnasked`.
