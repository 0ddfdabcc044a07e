# A backfill and a mend gave up on the only keeper of a height

**How it showed.** Over a third had pruned a height, and one peer kept it. If that peer needed over 10 s for a reply, or failed to read its tables, `status --wait` ended without the older history.
A damaged height was passed by a snapshot, or stopped the node. A mend in the first moments of a start stopped the node before its archive had connected, at two starts of three.

**Found by.** Testers of the fixes for archives, with real processes and injected read errors. A reader of the code added that failed reads of an application's results passed for results that nobody has.

**Cause.** Both took the word of a third after a last chance of 10 s. The exception for [failed reads](backfill-ended-over-a-failed-read.md) knew only batches and transcripts.

**Fix.** Both now wait for any peer in reach that has not declined, whatever was asked and however it failed.

- A backfill's requests are [vital](slow-peer-taken-to-have-pruned.md), and a step's five minutes begin anew with each true reply. Time that is spent in vain counts against ten minutes for the whole backfill, after which it behaves as before.
- A mend gives such a peer the rest of its two minutes. If they run out, the height still counts as gone, so a peer that hangs cannot turn a snapshot into a stop. The two minutes no longer include the wait for another mend.
  Before it stops the node, it also waits 30 s for peers that are not connected.

**Tests.** `TestABackfillAwaitsASlowSoleKeeper`, `TestAMendAwaitsASlowSoleKeeper`, `TestABackfillIsNotDoneWhileAnArchiveFailsToReadItsTables`, `TestABackfillIsNotDoneWhileAValidatorFailsToReadResults`, `TestAMendAwaitsAnArchiveThatHasYetToConnect`.
`TestAPeerThatNeverEndsItsReplyHoldsABackfillOnlyForAWhile` and `TestAPeerThatNeverEndsItsReplyStopsNoNodeThatCanPassItsDamage` bound the cost.

**A bug in the fix.** A tester of it, with real processes, paused all the peers for ten minutes. That used up the backfill's patience, and `status --wait` then ended beside a keeper whose reads failed.
A step that runs out now counts only if enough peers to be believed have declined in it. At first one was enough, and the next tester left one in reach.
The tests are `TestAnOutageUsesUpNoPatienceOfABackfill` and `TestAPartialOutageUsesUpNoPatienceOfABackfill`.

**Cost.** A peer that hangs delays the end of `status --wait` by ten to fifteen minutes, and an application that needs a damaged and pruned height by two. The only keeper can spin a backfill out for as long as it supplies a true piece every five minutes.
The limits remain, since neither deletes anything and a faulty peer must not hold them for good. The further attempts of a backfill that has finished keep the 10 s. No format changes.
`TestABackfillAwaitsAKeeperThatFailsForLong` and `TestAMendAwaitsAKeeperThatFailsForLong` show the two limits, and are expected to fail.
