# Beside one application without snapshots, an archive that was long away never came back

**How it showed.** The genesis had the ledger, and an ABCI application without `snapshots`. An archive that returned after the validators had pruned, or started late, stayed `replaying` at its old height.
The validators went on pruning, so it lost every later receipt of every application.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** An archive took its snapshot only if every application could import one. [Other nodes](../history/no-snapshots-cost-a-validator.md) gave that up after 10 s, and an archive only for [an application that does not answer](archive-waited-for-a-dead-application.md).

**Fix.** After those 10 s an archive no longer asks whether an application can import. It still waits for validators that may have the height, and for each running application to have run all that it holds.

**Test.** `TestAnArchiveComesBackBesideAnApplicationWithoutSnapshots`.

**Cost.** That application stays down on the archive until a peer supplies the gap, as on any other node, and the archive is `degraded`. If such a peer turns up only after the snapshot, the other applications lack their states in the gap.
