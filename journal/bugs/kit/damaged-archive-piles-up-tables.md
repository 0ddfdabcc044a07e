# An archive's application that has a damaged table piles up files

**How it showed.** With a corrupt table, the application ended and was started again once a second, and had about 105 files after 30 s. Its error advised moving the directory aside, and said that the node would restore it.

**Found by.** A tester, with real processes.

**Cause.** Each start writes to the archive's log, and the next one makes tables of that. The compaction that would merge them meets the damage, and ends the process.

**Fix.** The advice now says that an archive may not get its past states back, and to keep what is moved and use a backup.

The table that a compaction finds damaged is noted, and each start reads that one before it opens the archive. To read every table at each start would take as long as the archive is large, and a mark that bars further starts would keep an application down after a read that failed only once.

**Tests.** `TestADamagedArchiveIsToldToUseItsBackup`, `TestAnArchiveThatCrashesOnADamagedTablePilesUpNoFiles`.
