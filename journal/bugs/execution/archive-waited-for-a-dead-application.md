# An archive that was long away stayed out while one of its applications was down

**How it showed.** The peers had pruned its next height, and it took no snapshot for as long as the application did not answer. So it served no new height of the others either, and its gap grew all the while.
Since [history is pruned through an outage](../history/history-grows-in-an-outage.md), that could also befall it when the application was down everywhere.

**Found by.** The record does not say who found it, or how.

**Cause.** An archive skips nothing until each application has run all that it holds, since no peer has those results any more. One that does not answer counted as owing them for ever.

**Fix.** After 10 s the archive takes the snapshot without it. That deletes nothing: history keeps what lies below the gap. When the application returns, it runs every height that the archive holds from there on, and imports only once it stands at the gap.
An import already waited for the results that only a replay could make. In an archive it now waits for the states too.

**Tests.** `TestAnArchiveComesBackWhileAnApplicationIsDown`, and with real processes `TestAnArchiveReturnsWithoutAnApplicationWhichLaterRunsAllThatItHolds`, which reads the heights that the application had missed.

**Cost.** The application imports the newest state, so the archive has none of it from the gap up to its return, and only those receipts that a peer still has. It used to lack those heights for all applications.
If an archive that has a gap loses an application's data, that one now replays all below the gap before it imports. So it regains those states, and lacks the ones that pass during the replay.

**The fix at first had two bugs of its own.** Both are told apart by whether the application has been beyond the gap before, which history's mark of what it has skipped shows.

- An application that was down at the snapshot, and came back upgraded, imported at once, since its program lacked the rules of the heights below the gap. Their states were gone for good, although the earlier program could have made them.
  The archive now asks for that program, as it does without a gap. One that has passed the gap and only lost its data still imports. Test: `TestAnUpgradeSkipsNoHeightThatAnArchiveHasYetToRun`.
- An archive that lost an application's data met a damaged batch below its gap in the new replay, and stopped at every start, where it used to import. It imports again, once the replay has met the damage and no peer has the height.
  If some application has never passed the gap the node still stops, since a backup may yet supply the height. Test: `TestDamageBelowItsGapDoesNotStopAnArchiveThatLostAnApplicationsData`.
  That at first ended every application's replay below the gap, even one from a backup that was beyond the damage, which so skipped states that it could make.
  It needs nothing of the damaged height, since work that waits is kept apart from its cut. Test: `TestDamageBelowAnArchivesGapSkipsNoHeightOfAnApplicationThatIsBeyondIt`.
