# An archive's application hung while it could not read a table

**How it showed.** With reads of its tables failing, the kit's archive tried the same compaction without end. Once a dozen tables awaited it, the archive took no more writes, so the application saved nothing and never ended.
Its log had a line for each try, and no remedy. Nothing was lost.

**Found by.** A developer, with injected errors, who followed a tester's suspicion that a failed flush is tried for ever. A flush only writes, and a failed write [already ends the application](../node/failed-change-of-logs-panicked.md).

**Cause.** History and the ABCI journal halt at any error in Pebble's background work. The archive only logged it.

**Fix.** The archive halts too, and the application ends with the reason and a remedy.

**Cost.** A passing read error in that work now restarts the application, and a lasting one keeps it down, where it would have served reads until it hung.

**The kit's state** also tried a failed compaction without end (K106). Ten failures in a row now end the application: `TestAStateHaltsIfItsCompactionKeepsFailing`.

**Tried in vain.** A tester once saw a start hang under injected read errors. After this fix, some 70 starts of an archive with errors injected into its reads and listings each ended, or ran. Whether this was the cause is not known.

**Test.** `TestAnArchiveHaltsIfItCannotReadWhatItCompacts`.
