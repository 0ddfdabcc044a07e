# A backfill was called done while a connected validator only failed to read the older history

**How it showed.** Three validators pruned, and the fourth kept all but could not read `data/batches`. On an emptied disk `status --wait` ended, and the log said that no peer had older history. That invited the operator to empty the only copy next.

**Found by.** A tester of the fixes for archives, with real processes and injected read errors.

**Cause.** The backfill gave a gap up on the word of a third, whatever the rest had answered.

**Fix.** It stays unfinished while a validator answers with a failed read, and names that one in the log. The wait is ten minutes for the whole backfill, so a faulty validator cannot renew it with each height.

**Test.** `TestABackfillIsNotDoneWhileAValidatorFailsToReadWhatItLacks`.

**Cost.** A bad sector or a liar delays the end of `status --wait` by ten minutes. The node votes and answers meanwhile. After that the operator must still compare "kept from".

**A hole in the fix.** A second tester, with real processes and injected read errors, found that only validators' failed reads counted, though the usual keeper of older history is an archive. Now any peer's do, within the same ten minutes.
The log says that it is a follower or an archive, but not which. The test is `TestABackfillIsNotDoneWhileAnArchiveFailsToReadWhatItLacks`.

**Another hole: tables.** A failed call counted as a failed read only for batches and transcripts. Certificates lie in history's tables, and are asked for first, so an archive that failed there let the backfill end.
A tester of the last fix found that with real processes. [Now any peer in reach that has not declined counts](backfill-and-mend-gave-up-on-a-keeper.md).
