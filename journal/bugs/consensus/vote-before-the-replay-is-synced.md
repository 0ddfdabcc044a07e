# A returning validator voted before it had synced what it replayed

**How it showed.** A validator came back with empty data to a chain under load, and lost power as its remote signer was asked for its first vote. That vote was at height 170, and its disk had 138.
Its status had said `voting`, which is when an operator may replace the next disk. No receipt was lost, since the others had those heights.

**Found by.** The record does not say who found it; it showed in a test with real processes that cuts a returning validator's power at its first signature.

**Cause.** The feed syncs history before it hands on the newest height. But a validator that has passed the height at which it found the network may vote while it trails by up to two seconds, and one that
always trails is never handed the newest. It casts votes that the decision has just overtaken. The simulation's lemma looks only when a megablock is accepted, and did not see it.

**Fix.** `MayVote` also asks the feed whether history is durable up to the last height that had been replayed when the node caught up. That bound is taken once, so a validator that later replays a height does not stop voting.

**Tests.** `TestAValidatorThatStillTrailsIsSecuredOnlyByASync` and `TestANodeMayNotVoteUntilWhatItHasFetchedIsSecured`. `TestAValidatorThatReturnsHasWhatItMissedOnItsDiskBeforeItVotes` is the case with real processes,
which showed the bug only on a crowded machine.

**Cost.** No further sync. A validator that trails votes from the next sync on, which comes when an application commits, when it reaches the newest height, or after 512 heights.
