# A start deleted sound tables after damage to one small file

**How it showed.** With one flipped bit in the `MANIFEST`, or without the empty marker that names it, opening history deleted some or all of its tables. An archive may have had the only copy. The kit's state and its archive were open to the same.

**Found by.** The review of b06c467, by damaging files in a test.

**Cause.** Pebble deletes every table that its manifest does not name, and takes a directory without a marker for a new database.

**Fix.** History, the kit's state and the kit's archive are [inspected](../history/hole-in-history.md) before Pebble may change anything, and refuse to open. The kit now names a remedy for a missing table or manifest too.

**Tests.** `TestOpeningADamagedHistoryDeletesNoSoundTable` and `TestNoDamageToAFileCostsTheStoreASoundOneOrGivesAWrongValue`.

**Cost.** An application whose manifest is damaged stops until its operator acts, where it might have gone back to an earlier height and been replayed.
