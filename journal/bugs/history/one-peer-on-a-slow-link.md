# A node with one honest peer on a slow link stayed behind for good

**How it showed.** In the simulation, a follower with one honest peer a second away fell ever further behind a chain of 100 ms blocks. The simulation had been changed to draw no such link.

**Found by.** The simulation before b06c467, as [simulation.md](../../decisions/simulation.md) tells; the review of that commit reproduced it.

**The cause.** A call brings one height, and the mesh allowed 16 calls to a peer. That is 8 heights a second at a round trip of 2 s.

**The fix.** The class of history has 64 calls, as many as the replay has heights on their way. That is 21 a second at 3 s, and no chain makes over 20. The simulation no longer eases its links, and takes these bounds from the mesh.

**Tests.** `TestANodeFollowsItsOnlyPeerFromARoundTripOfThreeSeconds` and `TestAsManyCallsForHistoryAreAnsweredAsANodeMayMake`. Of 400 worlds with a sole signer and links of a second, 6 failed before.

Three of them still did, for two more reasons. A peer took over a held request only when idle, which a lone distant one never is: [that is mended](catch-up-patience.md).
The last two had the lowest serving rate, at which the honest peer can send 17 certificates a second. We first blamed the rate, but a trace of the calls showed that peer nearly idle for seconds on end.
It took over the requests that the faulty held, but only one in each round trip. It would have been given more if it had lately served all its requests quickly, but some had waited in its queue, and that fades slowly.
Now a peer that overtakes another fourfold is taken to be as quick as that reply: `TestADistantPeerThatWasOnceSlowTakesOverManyRequestsInARoundTrip` takes 9 s, and took 24. One of the two worlds had begun to pass before this change, and the other passes with it.

**What it cost.** A peer may have 128 calls for history in progress, where it had 32. The bounds on their bytes and on its share of the rate are the same.

**Not tried.** A call that brings many heights would need a new request, and a second way to overtake and blame.
