# A dissent that could not be saved was forgotten at a restart

**How it showed.** The directory of evidence could not be written for a moment. The dissenter logged that once, and after a restart voted again with no alarm.

**Found by.** The review of b06c467, by reading, and then with real processes.

**Cause.** The note was a file of its own, and a failure to write it stopped nothing. It had no checksum either, so a flipped digit could keep a mended node from voting.

**Fix.** The note is now a key in history, which is checksummed and already open. If history cannot sync it, the node stops. That is as if it had crashed just before it ran the height, and it never goes on with a dissent that it has not saved.
The key is flushed to a table at once. While it was only in the newest log, damage to that passed for a torn write, and ended the dissent (`TestNoDamageToAFileEndsADissent`).

**Tests.** `TestADissentThatCouldNotBeSavedAtOnceOutlivesARestart`, `TestADissentOutlivesARestartWhileNoEvidenceCanBeWritten` and `TestADissentSurvivesAPowerLoss`.

**Cost.** A file `evidence/APPLICATION/dissent` of an earlier build is no longer read.

**Tried first.** To write the file again every few seconds. A restart before the directory was well still lost it.
