# Behind a slow link, a stalled chain looked healthy for longer than promised

**How it showed.** With real processes and round trips of 3.2 s, a validator said that it was ready 6.6 s after the last height had committed. The promise is 5 s. No answer was wrong.

**Cause.** The 5 s were counted from when the height arrived, so the link's delay came on top.

**Fix.** The questions that renew a node's lease measure its round trips. Half of that to the nearest quorum now counts as time that the open height has already taken.

**Tests.** `TestTheDelayIsHalfTheRoundTripToTheNearestQuorum`, and the case "stalled, as seen from afar" of `TestLivenessIsNotReadiness`.

**Cost.** A far node calls a slow height a stall sooner by that delay. It assumes that delays are about equal both ways.

**Open, and new with this fix.** If every link is slow, all decide a height at once, and yet each adds the delay. A height takes three trips, so above 1.25 s each way every node is `stalled`, and logs its alarm, at the end of each height.
With four engines in fake time that was 5% of the time at 1.3 s and 21% at 1.5 s, and never without the fix. Requests are still served, and no alert waits so briefly.
`TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalled` is expected to fail.
