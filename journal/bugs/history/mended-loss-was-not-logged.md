# A loss that was mended at once was not logged

**Found by.** `TestADamagedBatchIsFetchedAgainForAReplay`, which failed once on a crowded machine.

**How it showed.** The node fetched two damaged heights again, and never said to have the disk checked.

**Cause.** Only an application that met the damage had that logged. The scrub and the backfill were done before the application had started.

**Fix.** History logs it whenever a read notes the first damaged height.

**Test.** `TestALossIsLoggedWhoeverMeetsIt`.
