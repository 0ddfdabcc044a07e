# Behind a slow link, a stalled chain looked healthy for longer than promised

**How it showed.** With real processes and round trips of 3.2 s, a validator said that it was ready 6.6 s after the last height had committed. The promise is 5 s. No answer was wrong.

**Found by.** The record does not say who found it; it showed with real processes behind delayed links.

**Cause.** The 5 s were counted from when the height arrived, so the link's delay came on top.

**Fix.** The questions that renew a node's lease measure its round trips. Half of that to the nearest quorum now counts as time that the open height has already taken.

**Tests.** `TestTheDelayIsHalfTheRoundTripToTheNearestQuorum`, and the case "stalled, as seen from afar" of `TestLivenessIsNotReadiness`.

**Cost.** A far node calls a slow height a stall sooner by that delay. It assumes that delays are about equal both ways.

**A bug that this fix brought.** If every link is slow, all decide a height at once, and yet each added the delay. A height takes three trips, so above 1.25 s each way every node was `stalled`, and logged its alarm,
at the end of each height: 21% of the time at 1.5 s. Now each answer also says for how long its validator has known its newest height. Once all validators have said so of the last height, a node adds only the lead of the first, if that is less.
While one is silent the whole delay counts, since that one may have been first. So a node is still called stalled only when, for all that it can know, the chain has stood for 5 s. The reply on the wire grew by up to four bytes.
At first it grew for every asker, and a node of the earlier release refused it, so amid a rolling upgrade those were cut off. Now a request of one byte asks for the addition: `TestAnEarlierReleaseCanReadTheAnswer`.

`TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalled` shows it. It moved from the API's package, where a fake gave it the very delay that was wrong, to four real monitors.
`TestAStallCountsFromTheFirstValidatorThatHadTheLastHeight` guards the first fix.

**Still open.** Beside a silent validator the false alarm remains: `TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalledBesideASilentValidator` is expected to fail.

**Tried for that.** A validator that had been silent for 5 s, and had missed a height, was left out of the lead. From then on no alarm was false. But a validator that cannot send may still hear, over quick links, and give a client its receipt first.
With one such, the true alarm came 6.5 s after the last height, against 5 s without the change, which is the first bug again. The others get the same messages whether the silent one is deaf or not, and must raise the true alarm 3.5 s after
a height reaches them, while the next takes 4.5 s. So no rule on those messages avoids both. To know that it is deaf they would need each other's word that none has had a link to it during the height, which takes a longer reply, and would not help
beside one that is connected. That was not built.
