# Peers that answer just in time kept a returning node a few heights behind

**How it showed.** In simulated time, eight faulty neighbours that answered after 490 ms kept a node four or five heights behind. The feed turns to live megablocks only when the replay has nothing on its way, so it never did, and the validator did not vote.
The other tests of [the patience](catch-up-patience.md) end 16 heights from the tip. A validator needs no peer for a height whose batches it holds, so the faulty must also withhold some from it. The tests assume that, and nothing was run with real lanes.

**Found by.** The record does not say who found it; it showed in a test in simulated time.

**The cause.** A peer lost its seat only once a request was overdue, after half a second at the least. That is soon enough to gain on the chain, but not to vote.

**The fix.** A peer that takes between 100 and 500 ms over one of the three newest heights loses its seat, whatever it answers. With blocks under 100 ms, one interval is too long.
For those heights it is also asked after quicker peers, as is one that took longer still, until that memory has faded, since a small network has no seats to lose. The patience is unchanged, and a request of over 500 ms, as on a full link, costs a seat only as before.

**Tests.** `TestPeersThatAnswerJustInTimeCannotKeepANodeFromTheLastHeights`. `TestPeersThatAreNeverOverdueDelayFewOfTheNewestHeights` shows that the node also stays there: with 4, 10 and 25 validators and four tricks, at most 3% of the heights were late.

**What it cost.** A validator that replays at the tip, and is over 100 ms from everybody, goes through all the validators, and dials each. In a small network a faulty peer gets another try about every 30 s.
