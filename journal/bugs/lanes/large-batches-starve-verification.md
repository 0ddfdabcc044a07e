# The largest batches of a third kept honest lanes from being verified

**How it showed.** With one worker and 33 faulty lanes of 100, 4,950 of the honest lanes' 237,600 transactions were verified in 12 s. Only verified batches are cut.

**Found by.** The review of b06c467, with a test of the lanes.

**Cause.** The lanes took turns by batch, and a faulty batch has 6,850 signatures where an honest one has 15.

**Fix.** The lane goes next that will lately have had the least weight verified, its next batch included. A sixteenth of that count is forgiven at each height.

**Tests.** `TestLanesWithTheLargestBatchesDoNotKeepTheOthersFromBeingVerified` and `TestASmallBatchDoesNotWaitForTheLargeOnesOfAThird`. Both drive the real pool, and not whole nodes.

**Cost.** A pass over the lanes for each batch.

**Tried in vain.** Fair queueing with a common virtual time passed the first test. By reading, one faulty lane could move that time on until the large batches of all the others fell due together, so it gave way to the plainer rule.
