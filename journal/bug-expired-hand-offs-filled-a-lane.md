# Expired hand-offs used up an honest lane's room at its peers

**How it showed.** One validator handed off transactions that expired at the next height. After 12 heights the receiver's peers had no room for its batches, although it held none itself.

**Cause.** An owner drops expired batches at once, which returns their credit. Its peers keep those that no cut takes for 32 heights.

**Fix.** What a lane has dropped counts against the room for hand-offs until its peers have dropped it too.

**Test.** `TestExpiredHandOffsLeaveALaneItsRoomAtItsPeers`.

**Cost.** A lane that has dropped three quarters of its share takes no hand-offs for 32 heights, and their senders take them back. A faulty validator can bring that about, as it could by keeping that room full.

**Not built.** Having peers drop expired batches early would let a faulty owner write its whole credit to their disks at every height. Refusing expired hand-offs stops none that expire a height later.
The lane's own clients are not limited in this way, since that would refuse the others among them too.
