# Joined legs gave results that no node could take from its application, or fetch from a peer

**Found by.** A model that tested the limits at 4d36357a (stress-1 and stress-2).

**How it showed.** A stranger sent 36,000 payments of 16 joined legs, each of which returned 250 bytes. One cut ordered them, and every validator then failed on the application's reply of 148 MB, for good.
With smaller cuts and a short hang, one height settled as many. A wiped validator could then never fetch its results, and called all three peers forgers.

**Cause.** Three bounds were written when a single had one leg, and its result was at most twice as long as itself: 128 MiB for a reply to `Execute`, the same for a sub-block's results, and 256 MiB for a page in the clients.
Each leg may return 256 bytes more than its call, so 16 joined legs give 21 times their transaction. A peer also read and charged the whole of the results for each page of 4 MiB, so the time to serve them grew with the square of their size.

**Fix.** Package `largest` derives all three from the limits of a cut, a queue and an output, and the lanes and the queues take their weights from it. A segment's results have up to 168 MiB, a sub-block's 872, and a page 1,200.
A peer may send only as much as the segments in the certified manifest can give. A server keeps long results in memory while they are fetched, and charges each later page by its own size.
No result changes, so a network that is stuck goes on once its nodes are upgraded.

**Options.** To run a segment in several calls would bound the reply better, but an ABCI application takes a segment as one block. To fetch a segment at a time needs a new topic, which 4d36357a's nodes do not serve.
A weight for each leg's slack under format 5 would shrink future heights. But the bounds must stay for the history that exists, and it would cut the capacity for joined legs, which seldom return anything, by three quarters.

**Cost.** A liar can make a node hold 168 MiB for each segment of a height where it could 128 in all, and a client 1,200 MiB where it could 256. It must really send those bytes. Ordinary heights take the same path as before.

**Tests.** `TestNoShapeOfTransactionGivesMoreResultsThanTheBounds`, `TestTheLargestResultsOfASegmentCross`, `TestTheResultsOfTwoFullCutsOfJoinedLegsAreFetchedAtALinearCost` and `TestTheTypeScriptClientTakesTheLargestPage`.
