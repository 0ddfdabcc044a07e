# An ABCI application whose files came from a container's image stopped for good at its next restart

**How it showed.** A node's home lay in the lower layer of an overlay, as after `docker commit`. The application ran until the adapter first restarted it.
That failed with "invalid cross-device link", and so would each later try.

**Found by.** The record does not say who found it, or how.

**Cause.** Unless it is mounted with `redirect_dir`, an overlay moves no directory of a lower layer. The restart moves `state/` aside, and an old copy is moved before it is deleted.

**Fix.** The restart leaves such a state where it is, as it does a mount point, and such a copy is deleted in place.

**Test.** `TestAStateAndACopyFromAnImageOutliveARestart`.

**Cost.** A kill can leave part of such a copy. A newer copy has taken its place by then, or the journal no longer leads on from it, so no replay uses it, and the next block deletes the rest.

**Imports and replays** were still refused there (K8), though the promises named only mounts. An overlay does move a lower layer's files. So these now move one by one to `state.lifted`, which then takes the name `state`.
A start that finds `state.lifted` moves them back, and replaces no file. The kernel copies each file as it moves, so that takes the state's size in room, once.
Tests: `TestAStateFromAnImageCanBeBuiltAnew`, `TestAKillWhileAStateLeavesItsImageCostsNothing`.
