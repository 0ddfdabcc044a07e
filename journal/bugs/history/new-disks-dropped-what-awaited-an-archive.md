# Disks that were replaced in turn lost the history that awaited an archive

**Found by.** Model-run tests of storage and of the operator's tools at 5083a1bd (storage-1, operator-1).

**How it showed.** Validators with `history.await_archive` kept receipts beyond their retention. Each new disk fetched only the retention, and `status --wait` ended. After the fourth, the receipts were on no node.

**Cause.** Only pruning knew of claims. The backfill went by the retention.

**Fix.** Both now go by `claimsInForce`. A store wants every missing height that pruning would spare.
They are sought only among validators. After a restart every archive claims everything, and a validator would otherwise fetch the whole chain from a second archive.

**Tried first.** A claim was one height, made for the validator's first height as last heard. A backfill lowers that, so by reading, a pruning between two claims could have taken what had just come back. A claim now carries the archive's gaps too.

**Cost.** A new disk fetches all that its peers keep for an archive, at 16 MiB a second, before `status --wait` ends. It stops short of filling the disk, and then says so.

**Tests.** `TestEveryReceiptStaysOnSomeDisk` on real nodes, and `TestANewDiskFetchesWhatOtherValidatorsKeepForAnArchive`.
