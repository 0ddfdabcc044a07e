# A test demanded that a replay ask a peer which it did not need

**How it showed.** `TestReplayUsesEveryPeer` failed with "validator 3 was not asked" in a run of `.ci/run`. By itself it passed 200 times of 200.

**Cause.** The scheduler turns to a new peer only while those that have served are busy. The test ran in real time over links without delay, so whether they ever were was up to the machine. That is read from the code, and was not reproduced.

**Fix.** It runs in fake time with round trips of 80 ms, and demands a tenth of the heights from each peer, not one. In 50 runs each had 28 to 40 of 100. `TestAShortGapIsReplayed` keeps its other checks.
