# An archive whose disk was not mounted began anew

**Found by.** A model's reading of the code.

**How it showed.** By the code, it made a new `data/` under the mount point and claimed heights as usual. The validators would prune those, and the later mount would hide the only copy.

**Cause.** A disk that is not mounted looks like one that was emptied.

**Fix.** An archive notes the mount point of its data in the home's `MOUNT`. It refuses to start without its history if nothing is mounted there any more.

A model-run test of that fix (anvil-2) found that it missed a disk below `data/`, and kept an archive with a read-only home from starting. It now notes every disk, and only warns if it cannot.

A further model-run test (spanner-4) lost a receipt with a `data/history` that was a link to the mount point, and with a disk mounted over the directory from which it had been filled.
The check had asked whether the data looked empty. It now refuses whenever a noted place is no longer a mount point, and notes each place where a disk is mounted twice.

Another (mallet-4) lost one with `data/` as a container's volume, which is a mount point even if the host has not mounted the disk. `MOUNT` now also has the inode and the time of birth of the directory at each such point.
To demand the archive's mark instead would have missed a volume over an old copy, and refused a disk that was only emptied.

**Cost.** An archive whose disk was replaced, whose data has left a disk for good, or whose home is on a machine with other mounts, starts only once `MOUNT` is removed. A bind mount within one file system is not noticed, nor a volume on one that keeps no times of birth.

**Tests.** `TestAnArchiveMissesADiskBehindAVolume`, `TestAnArchiveMissesADiskHoweverThatIsAttached`, `TestAnArchiveDoesNotBeginAnewWhileItsDiskIsNotMounted`, `TestAnArchiveDoesNotBeginAnewWithoutTheDiskOfItsHistory` and `TestAnArchiveStartsAlthoughItCannotNoteItsMounts`.
