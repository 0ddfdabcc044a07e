# One changed bit in the newest write-ahead log deleted sound heights

**Found by.** A model-run test of storage at 5083a1bd (storage-7).

**How it showed.** After a clean stop and a changed bit, an archive started without a word, and 25 receipts that it had served were on no node. In an application's `archive/` the same cost its past states.

**Cause.** Pebble takes the first bad record of its newest log for a torn end. [An earlier fix](hole-in-history.md) accepted that as an old disk, but validators prune on an archive's word.

**Fix.** The number of the last synced batch is noted in the name of an empty file: at every clean stop of history, before each claim, and at each save of an application's archive.
A store with fewer batches does not open, and deletes nothing. Its error names the file to remove in order to go on without them.
An `archive/` that was put back whole has its own note, so it is also refused if it ends below `state/` (`TestAnArchiveThatIsOlderThanItsStateDoesNotOpen`).

**Cost.** A rename and a sync of the directory for each claim and save. A validator with such damage after a clean stop now needs its operator, where it used to catch up.

**Tried first.** A note that was not synced. After a power loss and damage, Pebble then deleted the log before the store refused, which `TestNoDamageToAFileCostsTheStoreASoundOneOrGivesAWrongValue` showed.

**Tests.** `TestNoDamageTakesWhatAnArchiveHasClaimedToHold` and `TestAnArchiveDoesNotOpenWithoutTheHeightsInItsNewestLog`.
