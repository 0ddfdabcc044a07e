# A sync that had failed could pass for done

**How it showed.** In three ways, all in `durable.SyncPath`, which a start uses for the files that it finds, and the ABCI adapter for its application's.

1. A sync that ended with `EROFS` counted as done. An adapter whose application kept its files on such a disk would have dropped blocks from its journal that those files lacked.
2. After a failed sync a file is [written again](moved-data-not-synced.md). That filled the holes of a sparse file. If this filled the disk, the rest of the file was not written again, and the next sync succeeded without it.
3. The same follows if the process ends before it has written the file again, as when a node kills an adapter that takes too long to stop.

**Found by.** A tester of locks and syncs saw the filled file, with real processes, and suspected the rest. A developer confirmed all three with injected errors.

**Cause.** The first was meant for read-only mounts. But Linux answers a sync there with success or `EINVAL`. It answers `EROFS` once a file system has given up writing after an error, as ext4 does with `errors=remount-ro`.

**Fix.** `EROFS` is a failure like any other. A piece of 32 KiB is not written again if it reads as zeros and the file system calls it a hole.
For the third, a file whose sync has failed gets the extended attribute `user.megablock.unwritten` until it is written again in full, and whoever finds that writes the file again before it syncs.
The mark need not reach the disk, since the bug takes two starts without a reboot. It adds no file to an application's data, and changes no mode, inode number or time of birth.

**Cost.** A node does not start while its configuration or its keys lie on a file system that has failed in that way, even if its data is on a sound one.
Each file that is synced takes one more system call. A marked file that cannot be written fails every start, until it is writable or replaced by a plain copy.

**What stays open.** A kill during the failing sync itself, which on a failing disk can be long, leaves no mark. Nor does a file system that has no extended attributes, or refuses this one.
The kernel reports a failed sync once, to the process that then ends, and no call tells the next process which pages it has wrongly taken for written. These were weighed, and none was built:

- A mark that is set before each sync would close the first gap. But after any kill during a start it would have sound files of gigabytes written again, so that a fault which is common would put data at risk for one that is rare.
- To drop the file from the cache is quick, but destroys the only good copy of those pages.

The node's own logs and records are not exposed, since [each start writes their ends again](restart-trusts-the-page-cache.md). Files that were just moved are, and so are those that an ABCI application has not synced itself.

**Tests.** `TestASyncThatIsRefusedAsReadOnlyHasFailed`, `TestAFileThatIsWrittenAgainKeepsItsHolesAndSkipsNothingElse`, `TestACopyWhoseRewriteWasCutOffIsNotTakenForSynced`, and the marked `TestAFailedSyncThatLeftNoMarkIsNotTakenForDone`.

**Closed later.** Each sync is now noted in the machine's memory before it begins, and a file whose note is still there is written again. A kill costs the rewrite of at most 64 files, and no extended attribute is needed.
The marked test passes, and so does `TestAKillDuringAFailingSyncIsNoticed`.

**Another program could still take the error** (K57, from a model's reading of this journal). Now a file that another program has written is synced, written again as far as the kernel has it in memory, and synced again.
That is each file of a directory that lacks the attribute `user.megablock.saved` with its own inode, each file that is younger than its content, and each file that an ABCI application has changed when the adapter stops it.
A file that some process has open for writing is left alone. `TestAMovedFileIsSavedAlthoughAnotherProgramHasMetItsFailedSync` and `TestOnlyFilesThatCameFromElsewhereAreWrittenAgain` show it.

It costs one write of what is cached: at the first start after the upgrade or a move, and at each planned restart of an ABCI application. That was not measured.
It cannot save pages that the kernel has already dropped, since no copy is left. It also passes over a file system without extended attributes, and a plain `cp` into a directory that is marked.

**Those two gaps are closed by one rule,** in place of the attribute and the times of birth: a file is written again unless an inventory lists it in its present state.
The file `inventory` has 8 bytes for each, a hash of its inode, size, and times of modification and change. No program can set the last, so a backup that is copied over its original counts too.
A file is listed once it has been written again, or when the store that wrote it closes it. An inventory that is lost, old or copied only has more written again.

A start of the real program showed it, on ext4 over a loop device whose writes failed: after a plain `cp` into `data/history` and a `sync` that met the error, the file was wrong at the next mount before this change, and right with it.

- To write all that is cached at every start needs no list, but makes each restart as long as the cache is large.
- A time up to which the owner ran needs a heartbeat, and would vouch for what is copied in meanwhile.
- A list in the machine's memory is lost with a container, whose every restart would then be a long one.

It costs one write of the cached part of the files that were open at a kill, of `data/engine`, and of all files after a `chown` or `chmod`. The index of histories is only synced, since it has checksums and can be made again.
`TestAPlainCopyIntoAUsedDirectoryIsWrittenAgain`, `TestOnlyFilesThatCameFromElsewhereAreWrittenAgain` (also on a file system without attributes) and `TestAnInventoryForgetsFilesThatAreGone` show it.

**A note of a cut-off sync could have a file written under its writer,** as a reader of the code suspected. The note went by the inode alone, so a later file could inherit it. It now has the time of birth too,
and a file that some process has open for writing keeps its note for a later start: `TestAFileWhoseSyncWasCutOffIsNotWrittenUnderItsWriter`. A file system without leases cannot tell of a writer, and there only the directory's lock keeps one out.

**Two faults of the inventory.** Pebble takes a table in by a link and a removal, which change its stamp, so a real restart wrote all the kit's new tables again: `TestAFileStaysListedThroughALinkAndTheRemovalOfItsFirstName`.
And two nodes of a test network that started at once took each other's sync of their common `accounts.bin` for a failed one, so one exited. A file with several names is now locked meanwhile: `TestStartsThatShareAFileDoNotFailEachOther`.
