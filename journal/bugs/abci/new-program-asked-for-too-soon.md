# After a vote, a node asked for the new program while it still needed the old

**How it showed.** `TestAnABCIApplicationIsMendedAndUpgradedWithoutAHalt` replaces each program as soon as the log says so. The new one then refused "a segment that was ordered at height 135", the last under the old rules.
The application stayed down on that node, or on all four. On a crowded machine that was 4 runs of 22.

**Found by.** A run of `.ci/run`.

**Cause.** The first segment under the new rules ended the application's session as soon as it was proposed. That logged "replace that", and `status` showed it down, while the segment before had run but was not committed.
Each new session ended in the same way within moments, and the earlier segment stayed unsettled for dozens of heights.

**Fix.** Such a step waits, as a slow one would, until the copy has committed all that was ordered before. Only then does it fail.
It does not wait if a decided height or a halt needs it, since nothing more would be committed.
Changing only the log's words would have left `status` wrong, and the sessions ending.

**Test.** The same test, which now also demands that the old program never runs again once the node has asked for the new.

**Cost.** None. Only an application with `singles_only` whose program lacks the rules is affected.
