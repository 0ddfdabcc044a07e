# Expired hand-offs used up an honest lane's room at its peers

**How it showed.** One validator handed off transactions that expired at the next height. After 12 heights the receiver's peers had no room for its batches, although it held none itself.

**Found by.** The review of b06c467, by reading the lanes; the record does not say who found the later faults.

**Cause.** An owner drops expired batches at once, which returns their credit. Its peers keep those that no cut takes for 32 heights.

**Fix.** What a lane has dropped counts against the room for hand-offs until its peers have dropped it too.

**Test.** `TestExpiredHandOffsLeaveALaneItsRoomAtItsPeers`.

**A bug of the fix.** At first a dropped batch counted for all 32 heights, even if the next cut took it, which is usual. Its peers then saw an empty lane and handed off to it, and it dropped all that they sent.
They took each back after 16 heights, and blamed it. One burst every 32 heights did that. Now a batch stops counting once it is ordered: `TestExpiredBatchesThatACutHasTakenDoNotCountAgainstHandOffs`.

**Cost.** A lane takes no hand-offs while its peers hold three quarters of its share in expired batches. They see that too, and hand off elsewhere. A faulty validator can bring it about, as it could by keeping that room full.

**Not built.** Having peers drop expired batches early would let a faulty owner write its whole credit to their disks at every height. Refusing expired hand-offs stops none that expire a height later.

**A sibling: the lane's own clients, and followers.** They could fill that room in the same way, with more than cuts take. Peers then dropped the lane's next batches, and a live one waited until the owner proposed, or its peers forgot the flood.
Among 16 validators in simulated time that took up to 30 heights, where it takes one otherwise. To count dropped batches against all credit would have the same flood close the lane to everyone instead.
So they count only against short-lived transactions: those that expire within the 32 heights, about 4 s, for which peers keep a batch. These are admitted only while the lane and what it has dropped are within half of its room at a peer.
A lane that has dropped nothing admits what it did before. Under the same flood a long-lived transaction now took one or two heights (`TestAFloodOfExpiredTransactionsDelaysNoOtherThatIsAdmitted`).

**Its cost.** During such a flood, and for up to 32 heights more, that validator refuses short-lived transactions as `OVERLOADED`, with whatever follows one in the same submission
(`TestAFloodOfExpiredTransactionsHasOnlyShortLivedOnesRefusedAndOnlyForAWhile`). A client gives a transaction half the window, which is 30 s by default. With a window of under 64 heights all of those are short-lived.
A link that is so far behind that batches expire unsent has the same effect.
