# One application without snapshots kept a validator that had been away from ever voting again

A node took its own snapshot only if every application could follow. So once its peers had pruned its next height, one such application cost all the others a validator, though its disk was whole.
The rule had a gap as well: an application that started over 10 s after its node was presumed able, and left behind.

**Found by.** The review of b06c467, with a test of a validator that was away; the gap for an application that starts late was already in [simulation.md](../../decisions/simulation.md) (seed 90920).

**Fix.** After 10 s of asking for a pruned height, the node takes the snapshot whatever its applications can do. It votes on the others' reports, as it does beside an application that is down.
That application loses nothing, whenever it starts. History keeps the heights that it had, and the backfill fetches those between from any peer that ever has them. A snapshot by choice still waits, and so did [an archive](../execution/archive-stayed-out-without-snapshots.md).

**Tests.** `TestAValidatorThatWasAwayVotesAgainBesideAnApplicationWithoutSnapshots` and `TestAnApplicationThatCannotImportReplaysOnceAPeerHasWhatItsNodeSkipped`.

Two tests demanded the old rule. `TestAnApplicationThatIsDownDelaysASnapshotOnlyForAWhile` is now `TestAnApplicationThatIsDownOrCannotImportDelaysASnapshotOnlyForAWhile`, which demands both the wait and its end.
`TestAnApplicationThatFallsSilentIsTakenAtItsLastWord` now asks within the wait, and for a snapshot by choice.

**Cost.** While no peer has those heights, the application stays down on that node, and [its history grows](history-grows-in-an-outage.md). If one turns up, they come at the backfill's pace and not the replay's.
