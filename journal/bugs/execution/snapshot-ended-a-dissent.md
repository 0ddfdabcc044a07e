# A dissenter voted again without having got its height right

**Found by** [the model-run audit](../../runs/audits-after-be37683.md), after which the promise was narrowed (K61).

**Cause.** A copy whose data was deleted, whose history was pruned or whose rules begin above the height takes a snapshot. A dissent ended at any committed root from its height on.

**Fix.** Before such a copy is offered a snapshot, the node writes `NAME-HEIGHT.hold` beside the evidence. The dissent then ends only if the copy runs that height after all, or the operator removes the file.
The copy follows the chain meanwhile. A dissent without evidence ends as before: it is over a damaged state, or its evidence could not be written.

**Cost.** Such a validator does not vote until its operator acts. To empty all of `data/` still forgets any dissent.

**Test.** `TestADissenterThatSkipsItsHeightWaitsForItsOperator`. The audit demands it again too, but was not run.

**A gap in the fix,** found by a model-run test of the operator's tools (wrench-2). A dissent that a replay finds has the height of its checkpoint, and its evidence that of the wrong transaction.
The fix looked for evidence at the dissent's height, took its absence for a damaged state, and let the snapshot end the dissent. So it would have if the evidence could not be saved.
Now every dissent is held, unless a `.damaged` file says that it is only over a stored state: `TestNoSnapshotEndsADissentThatAReplayHasFound`.
