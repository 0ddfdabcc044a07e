# A validator on a thin link fetched again what it was being sent, and never caught up

**How it showed.** Of ten real validators, one was away for 15 s and came back on a link with twice the 400 kB a second that it is sent when current. It was 122 heights behind at first, and 113 a minute later.
No change to the patience helped, and no test in simulated time showed it, since none sent the node anything unasked.

**Found by.** The review of b06c467, by its audit with real processes; the record does not say who found the later faults.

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
It still trailed by up to three round trips. So a request now counts as slow only from half a second beyond that peer's quickest reply of the last minute: `TestADistantValidatorThatLacksALaneStaysCurrent`.
A peer that is slow at times can still start the waiting.

**From further behind, every batch came twice.** The lanes keep a new batch for 36 s of heights at most, and a busy lane fills its room in 5 s. The node was sent each batch, forgot it, and fetched it again.
Now it asks the owners for a pause while it is 16 s behind, or 4 s if that lane is full (`lane/pause.go`). That is a new message, `0x29`. An owner forgets a pause after 3 s, and ends it with its unordered batches, as after a broken link.
To keep the batches on disk instead would need a second log, since one that is in the log counts as verified. Of ten real validators, one that was 321 heights behind on a link of 1.7 times its usual traffic was 23 behind after 100 s.
`TestANodeThatIsFarBehindNeedsNoBatchTwice` demanded that the batch be kept. It now has three real lanes, and demands at six distances that a batch be kept if it is sent. See also `TestAPauseEndsWithTheBatchesThatAreStillUnordered`.

**On a tighter link the waiting ended too soon.** The requests take half of the link, so the lanes fall seconds behind, and need longer to make that up than the 4 s for which the node waited after its last slow request. It then asked for all that was on its way.
Now the waiting goes on while late batches keep arriving, for up to twice as long as the requests were slow, and a minute at most. In simulated time a node that is 15 s behind gains with 1.3 times the chain's bytes, where it needed 1.6. It does not with 1.2, where arithmetic would allow it: `TestAValidatorGainsOnALinkWithAFifthToSpare` is expected to fail.
The cost is that a faulty lane which sends late can keep a node up to 10 s behind for that minute.
At first that waiting counted as part of the spell of slow requests. So one slow reply began a new minute, and a single faulty validator with a late lane could keep a node that had come back over a full link out of the vote,
until 32 waits had been in vain, which it could spread over half an hour. Now only slow requests make a spell longer (`TestALateLaneAndARareSlowReplyDoNotKeepAValidatorWaiting`), so that takes a slow reply and a vain wait every few seconds.
With those it still lasts for minutes: `TestALateLaneAndFrequentSlowRepliesDoNotKeepAValidatorWaiting`, which stages it on that rule alone, is expected to fail.
`TestAValidatorGainsOnALinkWithLessThanTwiceTheChainsBytes` had a flaw: its genesis named blocks of 1 s and its chain made ten a second, so the node took new heights for old. With that mended its 1.6 passed without the fix, so it has 1.4 as well, which did not.
`TestAValidatorThatIsFarBehindGainsOnSuchALinkToo` adds a model of the pause.

**Tried in vain.** The change to the feed alone left the node 89 behind. So, on a tighter link, did a replay that asked for no newer height while one was overdue: each wave began with batches that were still on their way.
