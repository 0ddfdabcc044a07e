# A backup that was written back in place passed for the signer's record

**How it showed.** A validator got a backup of two seconds before, by `cp -a backup/signer/. signer/`, and signed a second prevote. Only one peer, which was out of reach, had seen the first.

**Found by.** The review of b06c467, by its audit with real processes, which staged what the documents had admitted; the record does not say who found the later faults.

**Cause.** A copy was told by its inode and time of birth, and an overwrite keeps both.

**Fix.** `durable.Odometer` is an empty file beside the record. Its name has the record's serial and its own identity, and it is renamed after each save, before the signature leaves.
A restore that only writes leaves the later name standing. One that also deletes must make the earlier name anew, which is then a copy. Either way the record is lost, and the key abstains.
The rename is synced too. At first it was not, and a power loss then took the reading back, so that a backup from just before passed for the record.
A crash between the save and the rename leaves the reading too low, which loses no record, and the next start brings it up to date.

**Tests.** `TestARecordThatIsWrittenBackInPlaceIsLost`, `TestHousekeepingLosesNoRecord`, `TestAStartBringsTheOdometerUpToDate`, `TestABackupOfTheMomentBeforeAPowerLossIsLostInPlace`, `TestAPowerLossAtAnyStepLosesNoRecord` and, with a real process, `TestABackupThatIsWrittenBackInPlaceIsNoticed`.
`TestNeverSignsTwice` stages a torn write after the save has returned, so it now turns the odometer back too, as does the engine's `restoreSigner`.
The simulation's planted missing sync leaves out the odometer's too, or that would show the loss. It spares the first save and the rewrite at a start, whose syncs the tests of `durable` check.

**Cost.** A rename and a second sync for each signature: on ext4 a save takes about 0.65 ms for 0.25. A used record without an odometer counts as a copy, so validators that come from a build
without one must change builds one at a time, or run `recover-signer`. To trust such a record would be to trust every backup from before the change.

**Rejected.** The time of last change moves with `chmod`, `chown` and a hard link too, and nothing else in `stat` tells those from `cp -a`. A change of owner on all validators at once would have halted the chain.

**Without times of birth** no file had an identity, so a restore that also deleted the later name passed, and so did any copy of the whole directory. There the odometer is now a directory, whose identity is the time of last change of an
empty file inside it. Renaming the directory leaves that time alone, and no restore can bring it back. The file's time of modification is set far back, so on a file system that reports the one for the other
(which no test stages) a used record is lost at every start. The cost, on such file systems alone, is the one rejected above: `chmod -R`, `chown -R` and hard links lose the record.
An odometer of the earlier kind counts as a copy there, so those validators too must change builds one at a time.
An inode's generation would spare some of them that, but would be a third kind of identity.

`TestARestoreThatAlsoDeletesIsNoticedWithoutTimesOfBirth` was replaced by one of the same name. It ran on the file system in memory, which has no times of last change either, so that the restored disk was the earlier one in every bit.
It now does the same restore, and five more, on the real disk with its times of birth hidden.

**What is left.** A whole disk is left to [the witnesses](rolled-back-disk.md).
