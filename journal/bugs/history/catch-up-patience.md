# Late but true answers kept a returning node behind for good

**How it showed.** All in simulated time. Eight neighbours that answered ever later left a node 2,000 heights behind after three minutes. On a link with twice the chain's rate, so did one peer that served only small heights,
and with rare large heights no faulty peer was needed. Beside a third that proposed full cuts and then lied or stalled, a node fetched at half the chain's pace, and `TestFullCutsAreFetchedFasterThanTheChainCommitsThem` failed one run in five.

**Found by.** The review of b06c467, with tests in simulated time and by repeating one that failed by chance; the documents had already admitted two of the attacks.

**The cause.** A timer decided when a request went to a second peer, and it learnt from replies whose timing the peers choose. If it was too long, they held every request for that long. If it was too short, the node filled its own link with copies.

**The fix.** The timer now only saves requests, and stays between 0.5 and 4 s. What decides is whether a peer is idle (`rescue.go`).

- A second request goes only to a neighbour with no call open, and counts as open until its own reply has come. A full link leaves no honest neighbour idle, and a peer that holds requests leaves them all idle.
- A peer whose request another has had to serve goes to the back of the queue of neighbours, whichever of them finished first.
- The replay keeps 64 heights on their way within the next 1,024, or 24 large ones within the next 64. So one that is held does not stop the others.
- An idle peer is given a new height before a copy. Without that rule, each peer was idle for a moment after a reply, took a copy, and so unseated an honest peer, whose successor was idle too.
  That brought the faulty back into the seats. Against peers that hold large heights the return took up to 258 s of the test's 300, and now takes about 150.
- A few distant peers are never idle while the chain goes on, so beside one that stalled a node fell a whole window behind. If no validator at all is idle, a request that has waited 4 s now goes to a peer that
  lately answers four times as fast, two after each of its replies. We first allowed that while others were idle too, and a thin link then filled with copies.
- While requests are spread over all validators, the patience counts from when the peer could answer, given the node's debts there. A peer that has never answered gets the least, and is the last to get a second request.

**Tests.** `TestNoTimingOfTrueAnswersKeepsANodeBehind` (63 scenes), `TestAttackOnPatience`, `TestFullCutsAreStillFetchedInTimeAfterTheFirstSeconds`, `TestAnIdlePeerIsAskedForANewHeightBeforeACopy` and `TestADistantPeerTakesOverRequestsThoughItIsNeverIdle`.

**What it cost.** Up to 128 heights are on their way where 64 were, and the log may be 2 GiB ahead of the replay. A height that is held waits until the rest of the window has been asked for.
Where large heights are rare, a return over a thin link takes twice what the link needs, and three times under attack. There is an argument and no proof.

**Tried in vain.** A patience from the mean, or from the quickest peer ([both failed](../../decisions/catchup-sharing.md#a-peer-that-answers-ever-later)). A ration of second requests, a rest after a useless one, and a cap of 4 s on the doubling of the patience.
Sparing the seat of a peer whose reply was queued behind others changed nothing.
