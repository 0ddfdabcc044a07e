# A late recovery called an honest validator a liar

**How it showed.** Four validators with remote signers lost their homes at a height that had passed round 64. Three ran `recover-signer`, and opened [beyond their signers' rounds](bug-remote-signer-rounds-ahead.md).
The fourth ran it some seconds later. Its status said that the first was lying, and advised repeating the recovery without it. The chain waited 134 s for round 74, and then went on.

**Found by.** A tester of that fix, with real processes.

**Cause.** A recovery believes 64 rounds beyond those that a third of the power has been led to, and openings lead nobody. It named the first validator over that limit, since an honest opening used to be only a few rounds ahead.

**Fix.** Only the words have changed, and not what is signed or when. Status names the validator with the furthest claim, and only if that is 64 beyond what a third of the power claims, openings included.
Otherwise it says to wait. One honest validator whose signer alone is that far ahead cannot be told from a liar, so the accusation now states that exception.

**Cost.** None.

**Test.** `TestARecoveryAccusesNobodyOfARoundThatOthersShare`.

**Still open.** The late recovery waits 10 s for each round above 64, and `TestALateRecoverySoonJoinsOpeningsInAFarRound` is expected to fail. No fix was tried.
To count openings toward the limit would end the wait, but might let a liar gain 64 rounds with each recovery, so it needs an analysis of its own.
