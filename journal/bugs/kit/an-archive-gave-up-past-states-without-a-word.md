# An archive that had lost one directory gave up past states without a word

**Found by.** A model that tested the operator's tools at 4d36357a (ops-7).

**How it showed.** Without `archive/`, the ledger began a new one, and all earlier states were `PRUNED`. Without `state/`, on an archive that lacked height 1, it imported the newest state, and skipped heights that a backup could have run. Both nodes were ready.

**Cause.** Nothing outside `archive/` said that there had been one. And nothing told an import that it would pass over what a lost state could have run.

**Fix.** The kit keeps a note, `archive.guard`, beside the two. While it exists, a state does not open without its archive, and a state that lies below its archive's newest height takes no ranges. Each error names the remedies, and the operator
who accepts the loss removes the note. A replay from the genesis needs no such word. A mark in the state's label would have been lost with `state/`, and 4d36357a could not have read it.

**Cost.** In those two cases the application now waits for its operator. The note is written at the first start of this release, so a loss before that is not seen.

**Tests.** `TestAStateDoesNotOpenWithoutItsArchive` and `TestAnArchiveThatHasLostItsStateSkipsNoHeightsUnasked`.
