# An application whose Commit outlasts a height never ran another transaction

**How it showed.** With commits of 200 ms and heights of 125, a single was still pending after five minutes. The kit's own commits are far quicker.

**Cause.** The driver commits every height, empty or not, so such a copy falls 240 heights behind and stays there. It ran its backlog only at the node's own height.

**Fix, in part.** A copy that lacks only empty heights has the right state, and runs its backlog. A replay of empty heights also keeps the head that it had: a new one dropped the backlog's steps at every commit, so a transaction slower than a commit never finished.

**Tests.** `TestAnApplicationWhoseCommitOutlastsAHeightStillSettles`, `TestAReplayOfEmptyHeightsLetsASlowTransactionFinish`.

**Still open.** Its receipts are as late as the copy, and it runs no bundles, which need it at the node's height: `TestAnApplicationWhoseCommitOutlastsAHeightStillTakesBundles` is expected to fail.
Skipping empty heights would mend that, but a skipped height cannot be read, so reads would have to be mapped to the height before.
