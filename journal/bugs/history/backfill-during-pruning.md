# A backfill could count on batches that a pruning was about to delete

This was found by reading. A pruning first publishes its new floor, and then deletes. A step of the backfill that began in between saw the final floor, found a batch in the log, and did not fetch it.
The step was accepted although the batch had gone, which would stop the node or leave a damaged height.

**Found by.** The review of b06c467, by reading history's code.

**Fix.** A step is taken again if any pruning has ended since it began. Taking the pruning's lock instead would have made every request for the status wait for the disk.

**Test.** `TestAStepIsTakenAgainIfItBeganDuringAPruning`. The fix costs nothing that we could name.
