# A configuration that was cut between two lines opened a node to anyone

**How it showed.** A `config.toml` that had lost its last lines, and the members with them, was still valid. The node started, and served strangers.

**Found by.** The record does not say who found it; the review of b06c467 had found the like for [an empty file](genesis-never-synced.md).

**Cause.** Absent keys keep their defaults, and by default the API serves anyone. No reader can tell such a file from one that was edited.

**Fix.** A node that starts with members leaves the file `MEMBERS` in its home, as an archive marks its history. While that is there, it refuses to start with none. The mark is not in `data/`, which a repair may delete.

**Test.** `TestAConfigurationThatHasLostItsMembersServesNobody`.

**Cost.** To open such a node to anyone, its operator must also remove the mark. The refusal says so.

**The other keys.** A cut file also fell back on the default retention of 50 GiB, and so [pruned receipts early](cut-configuration-pruned-history.md).
