# One sub-block's missing results ended every backfill

If no peer had one sub-block's results, a new disk's backfill stopped at that height and said that it was done. Its peers still answered for all older receipts, but were "kept from" the same height.
So an operator who followed the handbook replaced every disk, and lost them all.

**Found by.** The review of b06c467, with a test that replaces every disk in turn.

**Cause.** A height was added whole or not at all, since the list of segments that it settled was read from its results. The search for abandoned results had the same fault: it began at the top, and never passed one that failed.

**Fix.** That list now follows from the manifest and the record before, which certificates cover. A height whose results the peers credibly lack is added as abandoned, and the backfill goes on below.
Abandoned results are all sought once before `status` calls the backfill done, and then again at growing pauses of up to ten minutes. Peers that say "not yet" still hold the backfill up, and it then does not say that it is done.

**Tests.** `TestReplacingEveryDiskInTurnLosesNoReceiptBelowOneThatIsMissing` and `TestABackfillGetsAllResultsBelowThoseThatNoPeerHas`. The model of `TestNoAnswerIsWrongAmongSnapshotsBackfillsAndPruning` now draws such heights.

**Cost.** Only the range of the missing results is stored. So each further pass, and the first after a restart, reads all the results between the oldest and the newest, at the backfill's rate.
