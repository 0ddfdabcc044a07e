# A busy ABCI application could not be read on slow links

**How it showed.** Four validators 80 ms apart ran kvstore with `committed_reads`, at 13 to 36 transactions a second. Every node refused 197 to 200 of 200 reads of the newest height as `APPLICATION_UNAVAILABLE`.

**Found by.** A tester of the clients and connectors, with real processes.

**Cause.** When megablocks are built during the vote, the application is two segments ahead of settlement. To run the second it must commit the first, so its committed block is hardly ever the settled one.

**Fix.** The adapter still refuses such a query, but puts it to the committed block and keeps the answer under that block's number. The node asks again at each following height, and at the one that settles the block it gets that answer.
So an answer is still read from exactly one block, and given only for the heights at which that is the settled state. The kept answers are dropped whenever blocks may be run anew, and take at most 64 MiB.
A waiting query holds no turn.

Holding the next block back until the last is settled was rejected, since it would halve the rate of segments. Waiting alone does not help: the moment at which the two blocks are the same is very short, or never comes.

**Tests.** `TestAnApplicationThatStaysAheadIsReadEarly`, `TestAnEarlyAnswerDoesNotOutliveItsBlock`, `TestEarlyAnswersAreBounded` and `TestAQueryOfTheNewestHeightFollowsAnApplicationThatIsAhead`.

**Cost.** Such a read takes a megablock or two longer, and is charged for each height at which it is tried. A query of the newest height that no height answers is refused after eight heights or two seconds, and no longer at once.

**Still open.** Where settlement takes longer than that, a busy application is still refused. `TestAnApplicationThatIsAheadIsReadHoweverSlowlyItsBlockSettles` is expected to fail.
A longer wait alone would not help, since the client gives an attempt up after three seconds.
