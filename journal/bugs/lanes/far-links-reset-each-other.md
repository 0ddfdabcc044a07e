# The two ends of a far link reset each other for ever

**How it showed.** With delays from 0.65 s, a quiet link that lost one end's connections never came up again: that end made nine connections in a minute, and had no answer on any.
With round trips of 3 s or more, every new connection was reset just before its first proof of life could arrive.

**Found by.** The review of b06c467, by delaying links in its tests of the mesh and of consensus.

**Cause.** A connection was reset after 3 s without proof that both directions work, counted from when it opened. The first proof takes a round trip, and the peer may have to dial before it can give one.

**Fix.** A new connection gets twice the time that it took to open, on top of the 3 s. That holds for a follower's connection at the validator too.

**Tests.** `TestAFarLinkComesBackAfterOneEndHasLostItsConnections` and `TestAFollowerAndItsValidatorKeepALinkWithRoundTripsOfFourSeconds`.

**Cost.** A connection that opens slowly and then stays silent is replaced later. It is not counted as up meanwhile.
