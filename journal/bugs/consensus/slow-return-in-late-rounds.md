# A validator that restarted at the first height, with an application away, held up a chain that needed it

It was a delay that ended by itself, and no answer was wrong.

**How it showed.** `go test ./internal/simulation -run Seeds -seeds 11301336 -story` failed with "progress: height 1 is not decided". The simulation allows 30 s after the faults end, or 12 rounds if those take longer.
Of four validators one is faulty and falls silent, so the height needs the other three. One of them starts just as the faults end, and three of its four applications stay away.
In a copy of the simulation that waits longer, the height is decided after 31.9 s, in round 29, and the rest of the run passes every check. The seed failed alike at 9e6b12e.

**Found by.** A sweep of the simulation.

**Cause.** Three waits add up. Each is as designed. The times were read from the story, and from a copy that prints the voter's objection and its budget.

| Seconds after the faults end | What the height waits for |
|---|---|
| 0 to 0.8 | The node starts. |
| 0.8 to 20.9 | Before the first height a node does not vote until all its applications have reported their genesis roots, or `firstAnswerWait` has passed, which is 20 s from each start (`Executor.unready`). The other two go through rounds meanwhile, and the waits grow with each. |
| 20.9 to 25.5 | The node has already refused the proposals of that time, so it signs nil for rounds 24 to 28. Round 29 brings the next proposal. |
| 25.5 to 31.9 | That block has a polka, which stands in for a late copy. But the voter first gives its own copies the whole of `Budget.Results`, which has grown to 6.3 s (`Executor.Verify`). Then it prevotes, and the height is decided within 50 ms. |

The lock that one validator has held since round 6 is no obstacle: honest proposers offer that very block, and it is the one decided. The first wait applies only while a node has no height.

**Fix.** The wait for genesis roots ends once the engine holds a block of the first height with a polka. The wait is there so that the first manifest has every root, and that manifest is already written.
Only the moment at which the node may vote has changed, and not what it accepts. The seed passes.

The wait also gives an application time to show that it has the data of another chain. A node that has seen such data still does not vote, polka or not. Data that shows later meets
[the second guard](../execution/dead-application-before-the-first-height.md), as it always did after 20 s. And a polka means that honest validators with over a third of the power have waited in full or heard from all their applications.

**Cost.** None. Without a polka the wait lasts its 20 s from each start, by design, and the rounds that follow are as long as they have grown meanwhile. So start a new network's applications before its nodes.

**Rejected.** To shorten `firstAnswerWait` would only move the limit, and cost slow starters their root.
Not to wait out `Budget.Results` for a copy that is known to be away would save 6 s more, but changes the vote at every height.

**Tests.** `TestAPolkaEndsTheWaitForGenesisRoots` and `TestTheChainLearnsOfAPolkaWhileItMayNotVote`. They replace a test that ran the seed, whose history changes with any code. `TestANodeNoticesThatAnApplicationsOldDataIsDeleted` has old data beside a polka.
