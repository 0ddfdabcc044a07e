# The simulation demanded a vote of a dissenter that could not be shown right

**How it showed.** Seed 7016416, alone among 60,000, failed with "does not vote". A copy had got height 1 wrong, and was mended at height 0. Its node had no history to replay, and every peer's copy was frozen, so no snapshot could come.

**Found by.** The review of b06c467, by a sweep of the simulation (seed 7016416).

**Cause.** The check was wrong. Promise 4 keeps a dissenter silent until its copy reaches a committed result, and `demandReturn` wanted its vote however the applications fared.

**Fix.** A validator is excused only if it dissents, its copy is below the history that it can replay, no honest peer has that history (in this seed they had pruned it), and no honest peer's copy answers. The applications are then brought back, and it must vote within the same time. The node has not changed.

**Left.** By reading, the demand that a height is decided has the same flaw if a quorum needs that dissenter. No seed has shown it.

**Checked.** The excused validator must still have followed the chain. At the commit where the seed failed, it fails with the old check and passes with this one. Later changes gave that seed another history, which needs no excuse.
