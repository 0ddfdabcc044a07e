# A pruned query named a height that did not answer either

**How it showed.** `PRUNED` sent a reader on to a height that was refused in the same way, one height at a time.

**Found by.** The record does not say who found it, or how.

**Cause.** The node named the application's oldest height, history's, or the one after that which was asked for. But a replay and slow commits skip heights, and an ABCI application answers most questions only at its newest.

**Fix.** The node tries the question at that height first. If the application refuses, the node halves the range up to its newest height until it has one that answers, just after one that does not.

**Test.** `TestAPrunedQueryNamesNoHeightThatTheApplicationHasSkipped`.

**Cost.** A pruned query costs one more query, and in a gap one for each halving. They are charged to its host, and share its turn and its second. If that runs out, the node names the height that it was trying.

**A bug of the fix.** At first those tries carried the time of the height that was asked for, or none. So anyone could have an application run a named query at a height with a time that it never had,
and one that remembers its answers would have served that one later. Each try now has its height's time: `TestAPrunedQueryIsTriedAtOtherHeightsWithTheirOwnTimes`.

**Still open.** Among several gaps the height that is named answers, but need not be the first that does. `TestAPrunedQueryNamesTheFirstHeightThatAnswersAmongSeveralGaps` is expected to fail.
In an archive, the node also passes over what history holds below its newest gap.
No fix was built. A refusal says nothing of the next height, so an exact search must try each in turn, and a gap may be as long as an ABCI application's whole past.
To try the next 64 first would be exact after a replay, but not after a longer gap, and would let one request that has paid for one query in advance cause 64 more.
The cure is for the application to name its next height when it refuses, which changes its protocol.

The search also takes the newest height to answer, without trying it. That is false for a named query on an upgraded node that still stands at the halt height, until the next height commits.
A tester of the halt found that by reading, and `TestAPrunedQueryDoesNotNameAHaltHeightThatIsRefusedToo` is expected to fail. No fix was built: no height answers then, so the node could only name one that does not exist yet.
