# Three halts of consensus, of which two stay

Each of those has a test that is expected to fail, and an entry among the README's known issues.

**Found by.** The review of b06c467: the first by its audit with real processes, though the documents had admitted it, and the other two with tests of consensus.

**Over a third forget the open height** (`TestTheChainGoesOnByItselfAfterHalfHaveForgottenTheOpenHeight`). No fix exists. If 34 of 100 have forgotten it, they and 33 liars are a quorum, so it may have been decided without any of the honest 33 who remember.
The liars then answer as if it were open, and a certificate in a client's hands is the only trace. Every answer is the same as if nothing had been decided, so a rule that goes on in the one case forks in the other.
`recover-signer` is the operator's word that there are fewer liars than that.

**A crash in the second height of an abstention** (`TestACrashInTheSecondHeightOfAnAbstentionIsNoHalt`). There the key can have signed only in round 0, so the rest of that height need not be barred.
A fix that barred only that round passed the test. It was taken out again: it closes a window of one block interval, and would put openings, the most delicate part of a recovery, into every ordinary wipe.

**A missed turn with very unequal powers** has [since been mended](small-validators-cost-minutes.md).
