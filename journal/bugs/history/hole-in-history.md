# A hole in history passed for proof that a payment had lapsed

**How it showed.** After one flipped bit in Pebble's `MANIFEST`, a live validator called saved receipts unknown, and signed that they had lapsed. Beside one liar of four, the Go client then paid again.

**Found by.** The review of b06c467, by damaging files in a test; the record does not say who found what the first fix missed.

**Cause.** Pebble takes a bad record for the end of the manifest, and replays whatever logs it finds on top of what is left. So history had its first and its last heights, and a hole between them. A lookup takes the lack of an entry for proof.
A manifest that is cut between records does the same, and so does an older log that is cut or lost.

**Fix.** Two checks run before a store is opened for writing, and a store that fails either does not open.

- After each sync of a manifest, its length is noted in the name of an empty file. A manifest with fewer sound bytes is damaged, and not torn (`pebblefs.Inspect`).
- Each batch adds a key with its number and deletes that of the batch before, so a hole leaves a key too many (`pebblefs.Sequence`). That takes one short scan, however long history is.

If the newest log loses its end, history is whole up to an earlier height. That is an old disk, and the node catches up.

**The first fix missed one way to a hole.** A pruning noted the new base in the log, and then deleted the heights below it by an edit of the manifest. If that log then lost its end, history came back
with the old base, and denied the receipts that it had pruned. The base now goes into a table first, at the cost of a flush for each pruning (`TestDamageAfterAPruningMakesNoReceiptUnknown`).

**Tests.** `TestNoDamageToAFileMakesHistoryDenyAReceiptOrDeleteASoundFile`, `TestAFlippedBitInTheManifestMakesNoReceiptUnknown`, `TestAFlippedBitDoesNotMakeAValidatorSignThatAPaymentHasLapsed` and `TestAPaymentAppliesOnceBesideADamagedValidatorAndALiar`.

**Cost.** One sync of the directory for each flush, compaction or ingestion. Two small keys in each batch, and history's commits take turns. A start reads the logs twice. A node with such damage stops, and needs its operator.

**Tried first.** To look for every height's summary after a bad record. That missed a clean cut and a lost log, could not see lost results, and at every start would have read a whole archive.
