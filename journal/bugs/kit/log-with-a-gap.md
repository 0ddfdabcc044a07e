# A start took a log with a gap for whole

**Found by** a reading of the kit's store. It was not seen on real nodes.

**How it showed.** With one segment of the log of changed records missing, the application still offered the heights below it, and read them across the gap.

**Cause.** A start did not check that the segments lead to the saved state. They do not if a release without the log has saved in between.

**Fix.** It takes only those that do. The heights below are pruned.

**Test.** `TestNoHeightIsReadAcrossAGapInTheLog`.
