# Beside an application without snapshots, one damaged height below its gap stopped an archive at every start

**How it showed.** An archive [had come back by a snapshot](bug-archive-stayed-out-without-snapshots.md) beside an application that has none. Then a batch below the gap was damaged, and the ledger's data deleted. The ledger's replay met the damage, and the node exited.

**Found by.** A tester of the fixes for archives, with real processes.

**Cause.** An archive let an application pass a damaged height only if every application had passed the gap. One without snapshots never does, although it had run that height.

**Fix.** An application below the gap objects only if it answers, and has yet to save the height.

**Test.** `TestDamageThatAnApplicationBelowTheGapHasRunDoesNotStopAnArchive`.

**Cost.** One that was down at that moment, and does need the height, stays down and skips nothing. The height is sought again only at the node's next start.

**Still open.** So if it does need the height, a race decides whether the archive stops, as it did at three starts of five. A tester of this fix found that. When the archive runs, the application meets the damage again some eight times a second, and `status` says only that it is down.
No further fix was tried. `TestWhetherDamageStopsAnArchiveDoesNotDependOnWhichApplicationStartsFirst` is expected to fail.
