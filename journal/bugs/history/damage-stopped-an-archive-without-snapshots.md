# Beside an application without snapshots, one damaged height below its gap stopped an archive at every start

**How it showed.** An archive [had come back by a snapshot](../execution/archive-stayed-out-without-snapshots.md) beside an application that has none. Then a batch below the gap was damaged, and the ledger's data deleted. The ledger's replay met the damage, and the node exited.

**Found by.** A tester of the fixes for archives, with real processes.

**Cause.** An archive let an application pass a damaged height only if every application had passed the gap. One without snapshots never does, although it had run that height.

**Fix.** An application below the gap objects only if it answers, and has yet to save the height.

**Test.** `TestDamageThatAnApplicationBelowTheGapHasRunDoesNotStopAnArchive`.

**Cost.** One that was down at that moment, and does need the height, stays down and skips nothing. The height is sought again only at the node's next start.

**A race in the fix.** If it did need the height, then whether it was up decided whether the archive stopped, as it did at three starts of five. When the archive ran, `status` said only that the application was down. A tester of this fix found that.
Now no application is asked. The archive goes on if any has passed the gap. One that has not skips nothing, as before, so the stop protected no data. `status` names the application and the height, which it still tries to read some eight times a second.
The test is `TestWhetherDamageStopsAnArchiveDoesNotDependOnWhichApplicationStartsFirst`. Two tests that demanded the stop now demand that the application is left to run the height.
