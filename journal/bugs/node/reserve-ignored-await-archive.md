# After a full disk, turning `await_archive` off did not let the node start

**Found by.** A model-run test of storage at 5083a1bd (storage-8).

**How it showed.** The operator followed the status's advice, and the node refused to start with 185 MiB free.

**Cause.** Only another retention or a removed follower released the reserve.

**Fix.** So does a change of `await_archive`, or any change of the followers. The advice names them.

**Open.** A node that has stopped does not notice that its absent archive is back (K79). It would have to serve and prune without taking heights, which was not built.

**Tests.** `TestEachChangeThatMayLetPruningGoOnReleasesTheReserve`. `TestAValidatorThatAnAbsentArchiveHasFilledGoesOnOnceThatReturns` is expected to fail, and then checks the remedy.
