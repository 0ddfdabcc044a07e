# Expired hand-offs used up an honest lane's room at its peers

**How it showed.** One validator handed off transactions that expired at the next height. After 12 heights the receiver's peers had no room for its batches, although it held none itself.

**Cause.** An owner drops expired batches at once, which returns their credit. Its peers keep those that no cut takes for 32 heights.

**Fix.** What a lane has dropped counts against the room for hand-offs until its peers have dropped it too.

**Test.** `TestExpiredHandOffsLeaveALaneItsRoomAtItsPeers`.

**A bug of the fix.** At first a dropped batch counted for all 32 heights, even if the next cut took it, which is usual. Its peers then saw an empty lane and handed off to it, and it dropped all that they sent.
They took each back after 16 heights, and blamed it. One burst every 32 heights did that. Now a batch stops counting once it is ordered: `TestExpiredBatchesThatACutHasTakenDoNotCountAgainstHandOffs`.

**Cost.** A lane takes no hand-offs while its peers hold three quarters of its share in expired batches. They see that too, and hand off elsewhere. A faulty validator can bring it about, as it could by keeping that room full.

**Not built.** Having peers drop expired batches early would let a faulty owner write its whole credit to their disks at every height. Refusing expired hand-offs stops none that expire a height later.

**Still open: the lane's own clients, and followers.** They can fill that room in the same way, with more than cuts take. Peers then drop the lane's next batches. The first live one stays in the owner's lane, and so ends the flood's credit.
It is ordered when the owner proposes, or at the first reminder after the peers have forgotten the flood, which is within about 48 heights. Among 16 validators in simulated time it took 17 to 30, where it takes one otherwise.
`TestAFloodOfExpiredTransactionsDelaysNoOtherThatIsAdmitted` is expected to fail. No fix was built: to count dropped batches against all credit would have the same flood close the lane to everyone instead.
