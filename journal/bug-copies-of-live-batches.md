# A validator on a thin link fetched again what it was being sent, and never caught up

**How it showed.** Of ten real validators, one was away for 15 s and came back on a link with twice the 400 kB a second that it is sent when current. It was 122 heights behind at first, and 113 a minute later.
No change to the patience helped, and no test in simulated time showed it, since none sent the node anything unasked.

**The cause.** We logged every frame that the node received. After the first 15 s it had fetched all that it had missed, and its 830 kB a second went on this:

| kB a second | |
|---|---|
| 130 | Votes, proposals, notices and reports |
| 200 | New batches, which their owners send unasked. The chain made 250. |
| 200 | The same batches, asked for by the replay. Their certificates are small, and had come seconds before them. |
| up to 435 | The same once more. When the replay of a height was 500 ms late the feed also tried the lanes, which ask one peer after another. |
| up to 195, in another run | Prefetches, for proposals on which the node could not vote |

Each copy delayed the new batches, and so caused the next. No connection was reset, and no peer was ever taken for down.

**The fix.**

- While requests for batches are slow, and for up to 4 s after, the replay waits for those of a new height to arrive by themselves. It does so until the height is 10 s old (`live.go`).
- The feed's head start for the replay grows with the node's lag, up to 30 s. Whoever signed the newest height has the older ones, so the lanes are needed only near the tip.
- A node that is over 2 s of heights behind prefetches nothing.

The same validator is then back in about 30 s, on a link of 650 kB a second.

**Tests.** `TestAValidatorOnAFullLinkDoesNotFetchTheBatchesThatAreOnTheirWay`, `TestABatchThatWasWithheldIsAwaitedOnlyForAWhile`, two cases of `TestCatchUpIsAskedOnlyWhenTheLiveWayWillNotDo`, and `TestANodeThatIsFarBehindPrefetchesNothing`.

**What it cost.** A batch that was withheld from a node that is behind is fetched up to 10 s later, if its other requests are slow. A height that only the lanes can supply comes up to 30 s later.
At the tip the lanes still ask several peers for a late batch, so on such a link a node falls some heights back now and then.

**The fix at first kept a distant node 10 s behind.** Over round trips of half a second every request is slow. If one lane's batches never came, as over a broken link, the requests for each height that had waited made the next one wait.
The node stayed 107 heights behind, and refused to answer. Now every 32nd wait in vain suspends the waiting for 10 s: `TestADistantValidatorDoesNotKeepWaitingForBatchesThatNeverCome`.
Such a node still trails by up to three round trips, where it would by one without any waiting: `TestADistantValidatorThatLacksALaneStaysCurrent` is expected to fail.

**Also open.** The lanes keep a new batch for 36 s of heights at most, or a long replay would fill them. From further behind a node is sent each batch, forgets it, and fetches it again.
`TestANodeThatIsFarBehindNeedsNoBatchTwice` shows the forgetting, and is expected to fail. That the link must then carry over twice the chain's bytes is arithmetic.
A node that is only 15 s behind also loses ground on a link with 1.6 times those bytes, where it asks for most new batches: `TestAValidatorGainsOnALinkWithLessThanTwiceTheChainsBytes` is expected to fail.

**Tried in vain.** The change to the feed alone left the node 89 behind. So, on a tighter link, did a replay that asked for no newer height while one was overdue: each wave began with batches that were still on their way.
