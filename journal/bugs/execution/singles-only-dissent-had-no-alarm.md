# The status named no evidence for the dissent of a `singles_only` application

**How it showed.** `status` said "dissent on aa at height 0", and named no file to replay. The log had both.

**Found by.** A model-run test with real processes (caliper-4), and at the same time the test of another fix. No release had the bug.

**Cause.** Since 0c42916f a dissenting copy keeps only the alarm whose message is that of a dissent. For such an application, advice had been appended to the message before that comparison.
For the same reason, and for longer, its alarm of a split was not marked as one.

**Fix.** The advice goes only to the log. It costs nothing.

**Test.** `TestACopyThatDiffersOnItsWayToTheUpgradesHaltRunsThatAnewOrDissents` failed without it.
