# History grew without bound while an application was down

**How it showed.** Pruning spared every height that an application had yet to make durable, and all above the oldest whose work waited for it. At full load that is 25 GB an hour. If the application was down everywhere, every validator stopped.

**Found by.** The record does not say who first saw it: [growth.md](../../runs/growth.md) admitted it, and the review of b06c467 listed it; a random test and a second reader found faults of the fix.

**Cause.** History and the batch log freed only what lay below one floor. [growth.md](../../runs/growth.md) says why pruning regardless would lose data.

**Fix.** An application that is down everywhere needs the last heights that it ran, and the cuts whose work waits. All later heights are empty for it, as their certified manifests show. Pruning now cuts those out (`history/holes.go`).

- A hole has the shape of a snapshot's gap, which readers knew already: below the base a lookup says *pruned*, never *unknown*. No backfill fills it unasked.
- The layout notes the run of heights that were empty. The application replays what lies below, and then commits its unchanged state at the top of the run, if it has the root that is certified there.
- The layout is durable before anything is deleted. The batches that stay are copied to a log of their own, and synced, before the files around them go. The same sweep frees the heights between those whose work waits for an application that hangs.

**Tests.** `TestHistoryStaysBoundedWhileAnApplicationIsDown`, `TestADiskStaysWithinBoundsThroughAnOutage`, `TestHolesCostNoApplicationItsWayBackAndMakeNoAnswerWrong` and `TestAPowerLossAmidTheCuttingOfAHoleCostsNoWayBack`.
With real processes, `TestHistoryIsPrunedThroughAnOutageAndTheApplicationsStillComeBack`. The simulation reaches holes by itself. Its lemma on pruning now lets an application step over heights that leave it as it is.

**Two faults of the first version.** After a backfill had closed a hole, the next cut took the heights below it too; the random test found that. And since peers no longer keep the outage's heights, a node that is away for longer than the retention
comes back with a gap that nobody can fill. Once every node had been away in turn, the state would have been whole on every disk, and of no use. So an application also steps over a gap whose two ends show that it has not changed: by its root, and for
one that is `singles_only`, whose root may cover little, by the same segment waiting at both. A node cuts a hole only if it would have that evidence. `TestAnApplicationStepsOverTheGapOfANodeThatWasAwayDuringItsOutage` and `TestAnApplicationPassesAGapThatHasLeftItAsItWas` show it.

**More, found by a second reader.** A step over a gap replaced the note of an earlier hole. So an application that came back, ran a height and died again before it had saved could no longer pass that hole on a node that had then been away:
`TestABridgeLeavesTheStepOverAnEarlierHole`. The note now stays while it may be needed, and the gap is left to the backfill. `TestHolesAndSnapshotsTogetherCostNoApplicationItsWayBack` tries such orders at random.
And a sweep took a batch that it had failed to read, as when the process is out of descriptors, for lost, and deleted its file. It now stops at that height, and the next tries again: `TestASweepDeletesNoBatchThatItHasFailedToRead`.
A sector that stays unreadable thus lets the log grow as it used to, with a warning. The alarm could also be raised for a moment before the first hole, which made a test fail by chance: `TestNoAlarmIsRaisedJustBeforeTheFirstHoleIsCut`.
Two readers told a pruning from a fault by the floor, which a hole does not move. If one was held up for as long as the cut took, the backfill or a replay ended the node: `TestAHoleThatIsCutAmidAReadIsNoFault`. They now look at the stretches, and at the height itself.

**Cost.** A third log, two more fields in the layout, and a compaction at each step of pruning during an outage. A copy that cannot import, on a node that missed the application's last work and stayed away for longer than the retention,
used to find that work on its peers, and now needs an archive or a copy of the state. The retention now holds in an outage as at any other time, so a node that is away for longer needs a snapshot or an archive, where it used to replay. One that takes no snapshots,
or has an application that cannot import, needs the archive. An archive, or a node whose `singles_only` application has not answered since it started, waits 10 s before its snapshot.
After a restart a node does not know what the application had saved, so it keeps what it has from before the outage, and copies those batches once.

**Still open.** This test is expected to fail. Nothing is lost.

- A node whose own copy has missed work that the others ran keeps every height since: `TestHistoryStaysBoundedWhileOnlyItsOwnCopyIsDown`. Its own history does not show that anybody has saved that work. An application that runs on for long without
  saving, and then dies everywhere, looks the same to each node, so to prune on that evidence would delete the only way back. A cure needs the other validators' word on where their copies are durable, and would still not help one that cannot import. It was not built.

**Tried for an unused `singles_only` application,** for which no hole was cut, for lack of the evidence above. The node's own state noted, for each `singles_only` application, the last height that had settled its work, and equal notes at both ends were the evidence for a gap. That is some 40 lines.
The test's history then stayed bounded, and a gap in which the application had run was still not bridged. But the note is under the node's root, so it changes that root at every height of any network that has such an application.
A real node with the change did not start on a home of the release before ("restore the node's state: malformed encoding"), and no old height would replay. That is worse than a disk which one transaction saves, so it was left out.
It is the fix to take with the next change of format. A field of the genesis could switch it on, but would help no network that exists. Without a change of format, only the peers' word is left as evidence for a gap, which takes a new message. That was not built.

**Mended since (K13).** The first charter brought that note, and nothing read it. A gap now counts as idle if the record at its top says that the application's last work lies at its bottom or below.
`TestHistoryStaysBoundedWhileAnUnusedABCIApplicationIsDown` passes, and `TestAnApplicationStepsOverTheGapOfANodeThatWasAwayDuringItsOutage` has a gap with work and one without. A network that has yet to adopt its charter keeps the old rule.

An archive also stayed out while an application was down. [That is fixed](../execution/archive-waited-for-a-dead-application.md).
