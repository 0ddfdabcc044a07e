# A slow ABCI import never ended

**Found by** an earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K84).

**How it showed.** An import began anew whenever the peers' application deleted the snapshot, or their journal forgot its blocks. One that took longer than that never ended.

**Cause.** Each chunk was read when it was asked for, and ABCI cannot ask an application to keep a snapshot.

**Fix.** An export that has gone on for 10 s is copied into a file without a name, and served from there until five minutes after its last request.

**Cost.** Up to two copies of a snapshot on the exporter's disk, each within half of the free room. A restart of the adapter drops them, and a third slow import is served as before.

**Test.** `TestASlowImportOutlastsTheSnapshotThatItBeganWith`.

**Still open.** An idle application takes no snapshot after an upgrade, and the new program cannot run the blocks since its last one. Empty blocks would make it take one, but they change its results.
Its files cannot be sent in place of one, since no two copies have the same bytes for others to confirm. `TestAnIdleApplicationIsImportedAfterAnUpgrade` is expected to fail.
