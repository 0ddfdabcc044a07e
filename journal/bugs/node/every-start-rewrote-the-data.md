# Without room for a note in memory, each start wrote all stored files again

**Found by.** A model-run test from outside at 5083a1bd (outside-10).

**How it showed.** With a full `/dev/shm`, each clean start wrote as much as `data/` held.

**Cause.** A note that could not be written passed for one that a killed process had left.

**Fix.** An extended attribute of the file stands in for the note. Only where that fails too is every file written again.

**Cost.** On such a machine each file's sync at a start also writes its inode.

**Test.** `TestWithoutRoomForANoteOnlyAFileWhoseSyncWasCutOffIsWrittenAgain`.
