# An application's snapshot skipped results that only its replay could make

An application died on the honest validators between their votes on a height and its commit. A faulty validator, whose copy lived, gave the client a true receipt.
Once mended, the honest copies took that validator's true snapshot, and it refused the results. A minute later all had abandoned the height, and called a saved receipt pruned.

**Found by.** The review of b06c467, with a test of catching up and with real processes; the later faults were found by hand, and the record does not say by whom.

**Cause.** The choice between a replay and an import went by time alone, and the results were sought only after the old state was gone.

**Fix.** Before any import, the node fetches the results that it lacks of the heights which the application could still replay. If one does not come within 10 s, the application replays.
That holds too where it must import in the end, because its node has skipped heights: it runs what lies before the gap, fails there, and imports then. A program that lacks the rules of those
heights waits, and `status` asks for the earlier one, unless over two thirds of the other validators' power say that their history starts above them.

That first took only a third. A liar and one honest validator that had come back by a snapshot were then enough to make the others skip the last copy. Nor were the fetched results synced before
the import began, though a small state is replaced by its first chunk. `TestAnUpgradedApplicationSkipsNoResultsUntilMostPeersHavePrunedThem` and `TestResultsAreDurableBeforeAnImportPassesOverThem` show both.

Heights in a gap need no such care. Over two thirds computed the height, and over two thirds voted on the next. So one honest validator did both, and has the height and a state below it.

**Tests.** `TestAnImportByChoiceSkipsNoResultsThatNoPeerSupplies` and `TestAnImportThatIsAMustSkipsNoResultsThatNoPeerSupplies`. With real processes, `TestASnapshotOfAnApplicationSkipsNoResultsThatOnlyAReplayCanBring`
and `TestAnApplicationRunsWhatOnlyItsNodeHasBeforeItImportsPastAGap`.

**Cost.** An import first scans the heights that it passes over, and fetches results that it used to fetch afterwards. Where the peers have pruned them, the application replays first, and the log says once that it is away.
After an upgrade, an application that lacks results which nobody supplies waits for its earlier program, for as long as a third of the others are away or deny that they have pruned them.

**The peers' word was still too much.** A peer says only where its newest run of history starts, so a gap looks like a pruning. If over two thirds of the others had a gap above the height or lied, the only validator
that could make the results imported after an upgrade: `TestAnUpgradedApplicationSkipsNoResultsThatItsPeersHaveOnlyJumpedOver`. Now the height must also lie beyond the node's own retention, which would delete the results
as soon as a replay had made them. So the import takes nothing that the node would have kept, whatever its peers say. The price is that a node which keeps more than its peers needs the earlier program for results that they have pruned.

**Two kinds of height went unchecked.** The scan ended at the node's last height, while an import aims near the network's newest. So a node that was still catching up let its application jump over heights that it was about to apply:
`TestAnImportSkipsNoResultsOfHeightsThatTheNodeHasYetToApply`. And the scan ended at [a hole](history-grows-in-an-outage.md), which a replay steps over. So it missed the heights that an application had run since an outage, if it died before it had saved any:
`TestAnImportSkipsNoResultsBeyondAHole`. Now the scan steps over a hole as the replay would, and an application that could replay to the tip imports only a height that its node has applied. The import waits 2 s for that.
Otherwise the application replays for 30 s, as after any failed import, or tries again if its program lacks the rules. So an upgraded application comes back no sooner than its node has caught up.

**Two more ways back were not taken.** The argument about gaps needs the validator that has run a height to get there again from what its application has saved. It did not step over a hole if a snapshot had since left a gap further on,
so it imported past the heights between the two: `TestAnImportSkipsNoResultsBetweenAHoleAndAGap`. And an application that had been taken past a gap because it had never run was not taken there again once a manifest had named its root:
`TestAnImportSkipsNoResultsOfAnApplicationThatFirstAnsweredAfterAGap`. Each takes a crash before the application has saved, and a liar's snapshot. Both steps now come before any import, and the scan follows them.
They cost a commit, and a copy with a wrong first state now dissents there, as it would without the gap, where a snapshot used to replace it.

**A search for more.** All of these were found by hand, so `TestNoLayoutOfHistoryLetsAnImportSkipResults` now draws the lives of a node by seed: holes, snapshots, partial backfills, bridges, restarts, a late first root, and a copy that crashes before it saves.
After each phase it tries copies at every height that stands out, with and without the rules, on an archive and not, and snapshots of every such height. Its 100 seeds find the last four faults again when their fixes are undone. `-layouts` draws more, and 3,000 found nothing new.
It has no real peers or driver, no damaged heights and no power loss. Two things that it met were left, since the validators that ran those heights still have their way back:

- A gap is bridged only if the height at its foot is held. After two snapshots with no height between them, a copy that stands at the first needs a peer's snapshot or a backfill, even if it has missed no work.
  That is an open bug, since the handbook says that a mended application steps over its outage (`TestAnIdleCopyComesBackAfterTwoSnapshotsInARow`). It costs only time.
  A fix was built that took the copy's own saved root for the foot of the gap, and it passed that test. It was left out: a copy that cannot import then steps at once over work that has left its root as it was,
  where it now waits for the backfill and makes those results again. That trades a wait for a way to lose receipts. Nor did it help a `singles_only` copy, whose root need not cover its state.
- If work in a gap has left the root as it was, a bridge passes it. It still does once a backfill has brought those heights, so their results must come from peers, as for any gap.
  That is by design: this node never ran those heights, and after a snapshot it promises older receipts only as far as its peers supply them.
