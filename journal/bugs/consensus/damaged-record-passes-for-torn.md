# A damaged record passed for a torn one, and an honest key signed twice

**How it showed.** All validators lost power, and one bit of the newest file of one signer's record was flipped. That validator prevoted nil in a round in which it had prevoted a block.

**Found by.** The review of b06c467, which staged with a flipped bit what [signer.md](../../decisions/signer.md) had admitted.

**Cause.** A wrong checksum was taken for a write that never finished, so the signer believed the older file. Witnesses are saved only once a second, and none remembered the vote.

**Fix.** Each file has its value twice, in different blocks, and a start mends a half that is bad. A file with no sound half counts as torn only if it begins with the header of the save before or after the other file's.
Anything else, such as a file of zeros, makes the record lost.
The saves after a loss are numbered above the odometer, or an earlier backup that was then written back in place would pass for the newer (`TestABackupFromBeforeALossIsLostInPlace`).

**Tests.** `TestADamagedRecordDoesNotMakeAValidatorSignTwice` and `TestADamagedFileOfARegisterBringsBackNoOlderValue`.

**Cost.** A save writes 8 KiB in place of 4, and both halves share one sync. Damage to both halves that spares the first header still passes for a torn write.
