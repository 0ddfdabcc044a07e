# A link that was damaged while its node ran was never fetched again

**How it showed.** `GetLinks` failed for good, and no alarm showed it.

**Found by.** A model-run stress test at 5083a1bd (stress-5).

**Cause.** Only a start acted on the damage.

**Fix.** The read that finds it notes it, which raises `MegablockDamagedDisk`. The node fetches a link to the same charter from a peer, and verifies it.

**Cost.** None.

**Tests.** `TestALinkThatIsDamagedWhileItsNodeRunsIsFetchedAgain`.
