# An application whose Commit outlasts a height never ran another transaction

**How it showed.** With commits of 200 ms and heights of 125, a single was still pending after five minutes. The kit's own commits are far quicker.

**Found by.** The review of b06c467, with a test of execution; the record does not say who found that the first fix lost reads.

**Cause.** The driver commits every height, empty or not, so such a copy falls 240 heights behind and stays there. It ran its backlog only at the node's own height.
Its receipts were as late as the copy, and it ran no bundles, which need it at the node's height.

**Fix.** A copy that lacks only empty heights has the right state, and runs its backlog. A replay of empty heights also keeps the head that it had: a new one dropped the backlog's steps at every commit, so a transaction slower than a commit never finished.
Once its commits have long been late, and the copy trails by more than 64 heights, the driver no longer waits for them. It runs, checks and answers each decided height meanwhile, and the next commit takes the newest. It returns to committing every height when the commits have made that time up.

**Tests.** `TestAnApplicationWhoseCommitOutlastsAHeightStillSettles`, `TestAnApplicationWhoseCommitOutlastsAHeightStillTakesBundles`, `TestOnlyCommitsThatStaySlowSkipHeights`, `TestACopyThatSkipsHeightsStillChecksEachOne`, `TestACopyComesBackFromACrashWhileItSkipsHeights`.
`TestAReplayOfEmptyHeightsLetsASlowTransactionFinish` now has commits of 5 s and a transaction of 15, since a copy with commits of 1 s keeps up and replays nothing.

**The first fix lost reads.** It began to skip two seconds behind, and took the commit of a replay's checkpoint for that of one height. So a busy spell cost 34 of the last 60 heights, and a replay 59, of an application that was well.
Now the skipping waits until the copy can answer for none of those heights anyway, and a checkpoint is allowed half a block interval for each height that it saves. Tests: `TestABusySpellCostsNoReads`, `TestTheLongCommitsOfAReplayCostNoReads`.

**Cost.** The skipped heights cannot be read there, and are called pruned. Before, no height of the last 30 s could be. It takes 20 s or so to tell, or more with longer commits, and again after each restart.

**Still open.** An archive must keep every height, so its copy still falls behind, and does not count towards the quorum that bundles need. So does a copy whose commits take over 8 s, since a replay commits every 64 heights at the latest.
Two cases of `TestEveryApplicationWithSlowCommitsTakesBundles` are expected to fail.
So is `TestReadsReachSixtyHeightsBackWhileCommitsStaySlow`, since the skipped heights are among those that reads are promised to reach.

**Also open: no bundles run just before the skipping.** A head stops 2 s ahead of its commit, and the skipping begins only 64 heights behind. The test of bundles waits that out with its first bundle, except with commits of 200 ms in heights of 50. There the first one still runs, and the last 6 or 7 of 41 are late, so that case is expected to fail. Two mends were tried:

- To skip from 2 s behind passes the case, but loses promised reads, as the first fix did.
- To let the head go 64 heights further while commits are overdue ran the bundles in time in three of the four cases, and 17 of 41 with commits of 1 s in heights of 50 ms. But each height must still be committed in turn, so no leg was readable in time in any case, and all four failed. It would also have to keep the first skip from passing a landmark.

We took that gap for a cost of short heights, and were wrong. With ten bundles a second and commits that turn to 200 ms, the longest wait for a bundle is 21.8 s in ee4f8228, and now 16.3 s in heights of 125 ms and 7.4 in heights of 50. Each is one run in fake time.
The test passes at 125 ms only because its first bundle may take 20 s. Its open case needs the skipping to begin about 42 heights behind, where `TestABusySpellCostsNoReads` forbids it, so no threshold passes both.
