# A test's file was written again by chance

**Found** by CI at eec5d863, where the bug of the marked `TestAPlainCopyIntoAUsedDirectoryIsWrittenAgain` once did not show. 500 repeats did not bring that back.

**Cause,** by reading: the note of a sync goes by the inode, and outlasts a process that another test kills. A new file with that inode is then written again. A planted note gives the same failure.

**Fix.** That test and `TestOnlyFilesThatCameFromElsewhereAreWrittenAgain` erase such a note first. Their demands are the same.
