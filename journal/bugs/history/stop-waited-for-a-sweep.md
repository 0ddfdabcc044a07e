# A node that restarted during an application's outage might not stop cleanly

**How it showed.** After such a restart a node copies up to a whole retention of batches out of the way of the next hole. A stop had to wait for that, and after 30 s the node gives up a clean stop and fails.

**Found by.** The record does not say who found it, or how.

**Cause.** The copying did not look whether the node was stopping.

**Fix.** It does so at each height. The next run finishes the sweep, as it does after a crash.

**Test.** `TestAStopDoesNotWaitForASweep`.

**Cost.** None. The scan of the certificates and the compaction before the copying are still not interrupted.
