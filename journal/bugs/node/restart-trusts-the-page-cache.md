# After a failed sync, a restart trusted the page cache

**How it showed.** A sync failed, and the node stopped as it should. Started again without a reboot, the signer released a signature whose record was not on the disk, and signed another after a power loss.
The batch log called entries durable that vanished with the cache.

**Found by.** The review of b06c467, by making a sync fail on a real file system.

**Cause.** Linux marks pages clean when their write has failed. They can still be read, and a later sync succeeds and writes nothing. A start only read and synced.

**Fix.** A start writes again what it is going to rely on, and then syncs: the newest file of a register, the engine's certificates, and a file of the batch log that has no index yet (`durable.ReadFile`).

**Tests.** `TestARestartAfterAFailedSyncReleasesNoSignatureThatIsOnlyInTheCache` and `TestARestartDoesNotVouchForWhatAFailedSyncHasLost` use real ext4, and need root.
`TestWhatIsReadAfterAFailedSyncSurvivesAPowerLoss` and `TestWhatARestartFindsAfterAFailedSyncSurvivesAPowerLoss` use a model of it.

**Cost.** A start writes up to 64 MB for each batch log, and the certificates that the engine keeps. A file system that copies on write needs room for that.
