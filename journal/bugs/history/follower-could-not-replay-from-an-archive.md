# A follower without snapshots could not replay from an archive

**Found by.** A model-run test of storage at 5083a1bd (storage-10).

**How it showed.** With an empty disk it never returned, beside a listed archive that had every height.

**Cause.** Followers reach an archive through a validator, which passed on no request for a megablock, so that they would jump.

**Fix.** A follower that cannot jump says so in the request, and that is passed on.

**Cost.** Such a replay flows through the validators, within their serving rate.

**Test.** `TestAFollowerWithoutSnapshotsReplaysFromAnArchive`.
