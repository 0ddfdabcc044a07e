# After an upgrade by vote, the advised halt did not bring a copy back

**How it showed.** A follower that had lost its data ran the earlier program up to the halt height that `status` named, three times over, and got the same advice each time.

**Found by.** A model-run test of applications at 5083a1bd (apps-10).

**Cause.** With `committed_reads` the halt leaves the last block uncommitted, and after a vote the next program may not take that over. Halts and votes got one advice.

**Fix.** After a vote, the advice is to run the earlier program without a halt height. It stops by itself once all its work has settled.

**Tests.** `TestAfterAVoteTheEarlierProgramNeedsNoHaltHeight`.
