# Peers that answer just in time keep a returning node a few heights behind

**Open.** A request goes to a second peer only once it is overdue, after half a second at the least, and only then does the first lose its seat. Eight faulty neighbours that answer after 490 ms are never overdue.
The node gains on the chain until it is four heights behind, and stays there. The feed turns to live megablocks only when the replay has nothing on its way, so it never does, and the validator does not vote.
The other tests of [the patience](bug-catch-up-patience.md) did not show it, since they end 16 heights from the tip.

A validator needs no peer for a height whose batches it holds, so the faulty must also withhold some from it at nearly every height. The test assumes that, and nothing was run with real lanes.
With the same delay and every third of 4, 7, 10 or 40 validators faulty, so that some neighbours were honest, the node was back within 7 s.

**Test.** `TestPeersThatAnswerJustInTimeCannotKeepANodeFromTheLastHeights` is expected to fail.

**No fix was tried.** A validator that stays near the tip without reaching it could change its neighbours in turn. On a thin link each new neighbour is idle at first and draws copies, so that needs measuring.
