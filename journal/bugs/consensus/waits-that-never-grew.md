# Round trips of 3 s halted consensus, because some waits never grew

**How it showed.** With delays of 1.6 s each way no greeting ended, and votes that a short cut had lost were never repaired. A remote signer that always took over 2 s never signed.

**Found by.** The review of b06c467, with tests of consensus and by its audit with real processes, and the remote signer's case by reading.

**Cause.** An ask was given up after 3 s, a request to a remote signer after 2 s, and no wait of a round went beyond 20 s.

**Fix.** An ask gets twice what the last one to that peer took, and at least 3 s, or 6 for a greeting. The bound on a round's waits rises by half a second a round after 128 late rounds. A remote signer's time doubles whenever it runs out, and its handshake has 15 s.

**Tests.** `TestHeightsAreDecidedUnderAnyBoundedDelay`, `TestVotesThatAreLostOnSlowLinksAreRepaired`, `TestASignerThatIsAlwaysSlowSignsInTheEnd`.
Three assertions in `budget` had pinned the bound of 20 s, and now follow the bound that rises.

**Cost.** A very long dispute leaves longer rounds behind, as in Tendermint. A peer that was silent for long is waited for as long again, but holds up only the asks to itself.

**Tried in vain.** A bound that rose from round 44 broke `TestARefusedBlockCannotKeepALaggardFromSkipping`.
