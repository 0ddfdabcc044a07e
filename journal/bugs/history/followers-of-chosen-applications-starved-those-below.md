# A follower that was fed by followers of chosen applications never got the others

**Found by.** A model that tested the operator's tools at 4d36357a (ops-1).

**How it showed.** Two followers that ran only the ledger held the validator's seats. A third, which ran everything, joined after height 1 was pruned. It said "restoring names" for good, and was never ready.

**Cause.** A follower with a pass asks only its two sources, and chooses them by height alone. They put each request for a range to an application that they did not run.

**Fix.** Such a source passes the request to its own sources, whenever its copy is omitted or down. The way up has no cycle and ends at a validator, and a range proves itself, so the asker checks it as before.

**Options.** Offers could name the applications that a source runs. That changes a message which 4d36357a parses strictly, and leaves a follower without a remedy if no such source has a seat.

**Cost.** The ranges cross each follower on the way, within the asker's share of its serving rate. If a source above lies, the asker blames the follower between, and leaves it for ten minutes.

**Test.** `TestFollowersThatOmitAnApplicationPassRequestsForItsRangesUp`.
