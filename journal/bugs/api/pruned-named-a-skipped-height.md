# A pruned query named a height that did not answer either

**How it showed.** `PRUNED` sent a reader on to a height that was refused in the same way, one height at a time.

**Found by.** The record does not say who found it, or how.

**Cause.** The node named the application's oldest height, history's, or the one after that which was asked for. But a replay and slow commits skip heights, and an ABCI application answers most questions only at its newest.

**Fix.** The node tries the question at that height first. If the application refuses, the node halves the range up to its newest height until it has one that answers, just after one that does not.

**Test.** `TestAPrunedQueryNamesNoHeightThatTheApplicationHasSkipped`.

**Cost.** A pruned query costs one more query, and in a gap one for each halving. They are charged to its host, and share its turn and its second. If that runs out, the node names the height that it was trying.

**A bug of the fix.** At first those tries carried the time of the height that was asked for, or none. So anyone could have an application run a named query at a height with a time that it never had,
and one that remembers its answers would have served that one later. Each try now has its height's time: `TestAPrunedQueryIsTriedAtOtherHeightsWithTheirOwnTimes`.

**Several gaps.** Halving passes over heights that answer. So the node now tries 64 heights in turn first, which is exact after a replay, whose checkpoints are no further apart.
`TestAPrunedQueryNamesTheFirstHeightThatAnswersAmongSeveralGaps` shows it. A query in such a gap can cost its host 64 more, or about 10 ms, of which only the first is paid in advance.
A `singles_only` application is halved at once as before, since a replay skips none of its heights, and most refusals of an ABCI one would pay for all 64.

**The halt height.** The search also took the newest height to answer, without trying it. That is false for a named query on an upgraded node that still stands at the halt height.
A tester of the halt found that by reading. The newest is now tried like any other, and if it is refused too, the node names the next, where a client waits for the chain. `TestAPrunedQueryDoesNotNameAHaltHeightThatIsRefusedToo` shows it.
Nothing can show that a height which is yet to come will answer: a busy ABCI application may be ahead of that one too.

**A slow search.** One that ran out of time named the height that it was trying, which a model-run test once found pruned. It now names the lowest that has answered, or else the newest: `TestASearchThatRunsOutOfTimeNamesNoHeightThatIsPruned`.

**What stayed open, until [applications named their next height](untrue-words.md).** After a slow search, a gap of over 64 heights, or one that slow commits have left in a `singles_only` application, the height that is named answers, but need not be the first that does.
`TestAPrunedQueryNamesTheFirstHeightThatAnswersAfterALongGap` is expected to fail. In an archive, the node also passes over what history holds below its newest gap.
A refusal says nothing of the next height, so an exact search must try each in turn, and a gap may be as long as an application's whole past.
The cure is for the application to name its next height when it refuses, which changes its protocol.
