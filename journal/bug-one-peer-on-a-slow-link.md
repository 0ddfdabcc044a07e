# A node with one honest peer on a slow link stayed behind for good

**How it showed.** In the simulation, a follower with one honest peer a second away fell ever further behind a chain of 100 ms blocks. The simulation had been changed to draw no such link.

**The cause.** A call brings one height, and the mesh allowed 16 calls to a peer. That is 8 heights a second at a round trip of 2 s.

**The fix.** The class of history has 64 calls, as many as the replay has heights on their way. That is 21 a second at 3 s, and no chain makes over 20. The simulation no longer eases its links, and takes these bounds from the mesh.

**Tests.** `TestANodeFollowsItsOnlyPeerFromARoundTripOfThreeSeconds` and `TestAsManyCallsForHistoryAreAnsweredAsANodeMayMake`. Of 400 worlds with a sole signer and links of a second, 6 failed before.

Three of them still did, for two more reasons. A peer took over a held request only when idle, which a lone distant one never is: [that is mended](bug-catch-up-patience.md).
The last two have the lowest serving rate. The simulation scales it down and not the certificates, so the honest peer cannot send four nodes ten a second. Both pass at the full rate, and the draw is left as it is.

**What it cost.** A peer may have 128 calls for history in progress, where it had 32. The bounds on their bytes and on its share of the rate are the same.

**Not tried.** A call that brings many heights would need a new request, and a second way to overtake and blame.
