# No link was made over delays of more than 1.25 s

**How it showed.** Four validators with delays of 1.3 s stayed at height 0, although progress was promised up to 1.5 s.

**Found by.** The review of b06c467, by delaying the links of the mesh and of real nodes.

**Cause.** A dial takes two round trips, TCP's and TLS's, and was given up after 5 s.

**Fix.** The side that accepts waits 8 s for its one round trip. Attempts to dial overlap, and one of them at a time waits 16 s.

**Tests.** `TestValidatorsThatAreFarApartConnect`, `TestAChainStartsWithDelaysUnderThePromisedBound` and `TestAFollowerAndItsValidatorKeepALinkWithRoundTripsOfFourSeconds`.

**Cost.** A stranger keeps its place in the lobby for 3 s longer. If a partition swallows the patient attempt, a far link comes back up to 16 s later than a near one.
The wait does not grow without end, since strangers would get it too. So a round trip of over 8 s counts as a partition.

**Tried in vain.** Giving every attempt 16 s triples the descriptors that unreachable peers hold.
