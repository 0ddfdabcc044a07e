# A proposer could name another validator as the builder of its megablock

**How it showed.** The web page said "proposed by" of a validator that had not built the megablock.

**Found by.** The review of b06c467, with a test of consensus.

**Cause.** CometBFT accepts any validator's address in a header, and the engine did not check it.

**Fix.** A voter refuses a block without a polka unless it names the round's proposer. One with a polka was checked in its first round.

**Test.** `TestACertificateNamesTheValidatorThatBuiltItsMegablock`, and the simulation's auditor checks every decided header.
The traitors of the tests and of the simulation had made their second valid block by changing that address. They now change the proof of the draw, or their blocks would all have been refused.

**Cost.** None.
