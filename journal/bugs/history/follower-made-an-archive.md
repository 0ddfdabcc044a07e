# A follower that was made an archive never filled itself

**Found by.** Model-run tests of storage and of the operator's tools at 5083a1bd (storage-3, operator-4).

**How it showed.** It was ready, called receipts pruned that the validators had, and claimed them, so that they never pruned again.

**Cause.** What pruning had cut off was no gap, whatever the retention had become.

**Fix.** History stores its retention. If it opens with a larger one, or as an archive, the pruned heights are a gap again. An archive also fills holes.

**Cost.** Raising the retention starts a backfill.

**Test.** `TestALargerRetentionWantsWhatASmallerOnePruned`.
