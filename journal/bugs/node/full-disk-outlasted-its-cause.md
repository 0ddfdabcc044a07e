# A node stayed down on a full disk although it could prune again

**Found by.** A model's reading of the documents at 5083a1bd (K79), and a model-run test of the operator's tools at 35f00689 (wrench-6).

**How it showed.** A validator that an absent archive had filled refused to start after the archive's return. So did an archive that had been told to prune.

**Cause.** A start may use the reserve only if something has changed, and neither change counted.

**Fix.** The mark names the followers that were away. A start below the reserve listens for them for a minute, with no store open, and goes on if one connects. `history.archive` and `history.reads` count as changes too.

**Cost.** Such a start fails after a minute, and not at once. The node then has half of the reserve in which to hear the archive's claim and prune. If that fills too, it takes a change of the retention, as before.

**After a change of keys** the archive never connected, as the same test showed on an amended network. It refused the new key, and the waiting node served no links. It now does: `TestAnArchiveThatHasMissedAChangeOfKeysReturnsToAFullValidator`.

**Open.** A height that the archive lacks and no validator can read stops pruning there. To prune above it takes a hole, and holes are cut only over heights that are empty for an absent application. That was not tried.
A claim names the first height that the archive lacks and its gaps, but no later height that lacks only results. So a hole above the first could take receipts that the archive needs.
Nor may the archive just leave that height out of its claim: the validator may still have its receipts, and would prune them.

**Tests.** `TestAValidatorThatAnAbsentArchiveHasFilledGoesOnOnceThatReturns` and `TestAFullArchiveStartsOnceItMayPrune`. `TestOneHeightThatAnArchiveLacksHoldsNoOthers` is expected to fail.
