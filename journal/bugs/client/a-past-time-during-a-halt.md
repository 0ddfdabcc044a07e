# `--at` failed during a halt, even for last week

A lead from a model's reading of 5083a1bd, in the test of the books. The test below shows it; it was not tried on real processes.

**Cause.** The search began with the newest height, which a node gives only while it hears a quorum.

**Fix.** It begins with a height that the client or its home has seen, if that is after the moment, at the cost of one more call. A new home still needs the newest.

**Test.** `TestAPastTimeIsFoundWhileTheChainStandsStill`.
