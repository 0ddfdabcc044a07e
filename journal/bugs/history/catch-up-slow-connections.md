# Honest peers on slow connections were all passed over

**How it showed.** Beside a third that proposes full cuts, a node with 34 Mbit/s a connection fetched at 40% of the chain's pace, in simulated time.

**Found by.** The review of b06c467, which staged in simulated time an attack that the documents had admitted.

**The cause.** A peer that took over 0.95 s for a page rested for a minute. Every honest peer did, so half of the bytes were fetched twice.

**The fix.** No bound says which speed is honest. A peer rests for as long as it took, and for a minute only if another has overtaken it. `TestFullCutsAreFetchedInTimeOverManySlowConnections` takes 10 s of its 12.6, where it took over 30.

`TestOnlyAPeerThatIsSlowWithoutCauseIsPassedOver` tested the bound, and went with it. Its successor is `TestOnlyAPeerThatIsOvertakenWithoutCauseIsPassedOver`, which makes real requests and also demands each rest exactly.
It has the same four cases and three more. One answer differs: a peer that has waited for the node's debt rests for as long as it took, and rested not at all.

**What it cost.** A slow peer that nobody overtakes is asked again sooner.

**Below 27 Mbit/s the node still stayed behind.** Four cuts of eight stripes used 32 connections of 99, and each cut took as long as one connection needs for 4 MiB.
A cut now has a stripe for every three peers, from 8 to 32, so four cuts use them all. `TestFullCutsAreFetchedInTimeOverVerySlowConnections` takes about 9.5 s of its 12.6 at 17 Mbit/s, where it took 19.
The verified bytes in memory are the same, but liars' pages on their way can be four times as many. A server charges each request for all the digests of its cut, so a cut of over 16,384 batches gets fewer stripes, down to 16.

**That test had a tail,** up to 11.7 s in 225 runs, for two reasons. Until the first large cut shows, first pages go to the eight neighbours, and by chance four or five to one. Once overdue, such a request
sought an idle peer among only eight, whom stripes kept busy. It may now go once to any idle peer, at the cost of one more copy of a page (`TestARequestFromBeforeTheSpreadGoesOnceToAnyIdlePeer`).
And among equally busy peers a stripe went to the one that was asked longest ago, which was the one that was sending a first page. Such a page now counts twice (`TestAStripeDoesNotQueueBehindAFirstPage`).
Either change alone left runs of 11.2 s, in a copy of the test with a thirty-second of the bytes. With both, 99 of 100 take under 9.4 s there, and the worst of 320 took 10.3.

**What remains is mostly arithmetic.** A faulty third can commit 76 MB a second of new batches, which a node must take in to run them. No fetching helps a link that carries less, or 66 honest connections of under 9.2 Mbit/s.
`TestFullCutsAreFetchedInTimeOverConnectionsThatCarryLessThanTheChain` is expected to fail.
Between that and 17 the loss is ours: a cut waits for its slowest stripe, and a liar's or a staller's is fetched again. `TestFullCutsAreFetchedInTimeOverSlowConnectionsBesideLiars`, at 12 Mbit/s, is expected to fail too: it takes over 20 s. We ran a stricter model once, whose connections send one reply at a time.
At 17 Mbit/s, once under way, 90 heights took 7 to 10 s among peers that all serve, 9 to 12 beside stallers, and 12 to 13 beside liars, which is only the chain's pace. The honest connections then carry 1.8 times the chain's bytes.

**Tried in vain.** Five or six cuts at once need more memory, and were no steadier. With 16 or 24 stripes the test took over 11 s. Neither six cuts at once nor turns for the lowest heights first shortened its tail.
