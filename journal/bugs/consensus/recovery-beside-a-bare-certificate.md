# A recovery halts at a height of which a follower has only the certificate

This bug is open. It is a case of [a decided height that nobody has](../history/remedy-for-lost-data.md), and no answer is wrong.

**How it showed.** The only validator lost its disk, and its follower had the data of height 4 and the certificate of height 6. After `recover-signer` the validator fetched four heights, and stood there.

**Found by.** A developer, by reading. It was confirmed with real processes.

**Cause.** A follower gets each certificate first, and then fetches the batches. So validators that all lose their disks under way can leave it a certificate without data.
A recovery [goes on from the newest certificate that a follower shows](recovery-past-a-follower.md), and no node votes above a height that it has not run.

**Rejected.** To have a follower show only what its history holds. The recovery would then decide anew a height that a surviving node can prove to be decided. That voids its receipts without a word,
has every local key sign against a certificate that still exists, and leaves the follower with the certificate of another chain. A halt also leaves time to find a validator's disk that has survived.

**What has changed.** The handbook said that only a new genesis helps, which gives up the whole chain. It now has [a way to give up just those heights](../../../docs/run/operations.md#a-third-has-lost-its-data), and says what that costs.

**Test.** `TestARecoveryGoesOnBesideAFollowerThatHasOnlyACertificate` is expected to fail at the halt. It then follows the handbook, and demands that the chain goes on with every receipt that the follower had.
