# An archive whose disk was not mounted began anew

**Found by.** A model's reading of the code.

**How it showed.** By the code, it made a new `data/` under the mount point and claimed heights as usual. The validators would prune those, and the later mount would hide the only copy.

**Cause.** A disk that is not mounted looks like one that was emptied.

**Fix.** An archive notes the mount point of its data in the home's `MOUNT`. It refuses to start without its history if nothing is mounted there any more. A new disk in the same place needs no step.

**Test.** `TestAnArchiveDoesNotBeginAnewWhileItsDiskIsNotMounted`.
