# A backup that was written back in place passed for the signer's record

**How it showed.** A validator got a backup of two seconds before, by `cp -a backup/signer/. signer/`, and signed a second prevote. Only one peer, which was out of reach, had seen the first.

**Cause.** A copy was told by its inode and time of birth, and an overwrite keeps both.

**Fix.** `durable.Odometer` is an empty file beside the record. Its name has the record's serial and its own identity, and it is renamed after each save, before the signature leaves.
A restore that only writes leaves the later name standing. One that also deletes must make the earlier name anew, which is then a copy. Either way the record is lost, and the key abstains.
The rename is not synced. After a crash the reading can only be too low, which loses no record, and the next start brings it up to date.

**Tests.** `TestARecordThatIsWrittenBackInPlaceIsLost`, `TestHousekeepingLosesNoRecord`, `TestAStartBringsTheOdometerUpToDate` and, with a real process, `TestABackupThatIsWrittenBackInPlaceIsNoticed`.
`TestNeverSignsTwice` stages a torn write after the save has returned, so it now turns the odometer back too, as does the engine's `restoreSigner`.

**Cost.** One rename a signature. A used record without an odometer counts as a copy.

**Rejected.** The time of last change moves with `chmod`, `chown` and a hard link too, and nothing else in `stat` tells those from `cp -a`. A change of owner on all validators at once would have halted the chain.

**What is left.** A power loss takes back the renames of the last seconds, so a backup from within those seconds, written back before the next start, is left to [the witnesses](bug-rolled-back-disk.md). So is a whole disk.
