# A late recovery called an honest validator a liar

**How it showed.** Four validators with remote signers lost their homes at a height that had passed round 64. Three ran `recover-signer`, and opened [beyond their signers' rounds](remote-signer-rounds-ahead.md).
The fourth ran it some seconds later. Its status said that the first was lying, and advised repeating the recovery without it. The chain waited 134 s for round 74, and then went on.

**Found by.** A tester of that fix, with real processes.

**Cause.** A recovery believes 64 rounds beyond those that a third of the power has been led to, and openings lead nobody. It named the first validator over that limit, since an honest opening used to be only a few rounds ahead.

**Fix.** At first only the words changed, and not what is signed or when. Status names the validator with the furthest claim, and only if that is 64 beyond what a third of the power claims, openings included.
Otherwise it says to wait. One honest validator whose signer alone is that far ahead cannot be told from a liar, so the accusation now states that exception.

**Cost.** None.

**Test.** `TestARecoveryAccusesNobodyOfARoundThatOthersShare`.

## The wait itself

The late recovery still waited 10 s for each round above 64, which is 23 minutes for round 200, and so did a chain that needed it.

**Fix.** A recovery believes at once a round that over a third of the power claims, openings included. An honest validator has voted or opened there, so the recovery would have to bar that round in any case.
The limit decides only when a recovery goes on, once all have answered. The bar is still two beyond the furthest claim, so no key signs anywhere that it could not before.

**Rejected.** To grant the lead of 64 rounds from there too. A liar and the last honest opening would then gain as many with each recovery: `TestAFarOpeningBuysALiarNoLead`.

**Cost.** None. Each round that is claimed by a third or less still takes its 10 s, since that may be a liar's.

**Test.** `TestALateRecoverySoonJoinsOpeningsInAFarRound`. The two openings of `TestARecoveryAccusesNobodyOfARoundThatOthersShare` are now 50 rounds apart, so that there is still a wait to look at.

## A lone opening

A tester of that fix had four operators recover 12 s apart, with real processes and signers at round 76. The first opened alone, and the chain stood for 123 s: no other can open before it believes that round, so no third ever claims it (K4).

**Fix.** What a false claim costs is the walk of those who remember, round by round. If every validator is near the claim, or has lost its record and will open there, nobody walks, and 512 rounds are believed in place of 64.

**Cost.** When all have lost their records, a liar can give one height the waits of round 512: 13 s for a rest, and 210 s for a proposal. Beside validators that remember an early round the old limit stays, since the claim is then just what a liar would send.

**Tests.** `TestALateRecoverySoonJoinsALoneOpeningInAFarRound` now has the tester's four recoveries. Its former script, with two validators that remember round 0, is `TestALoneFarOpeningIsNotBelievedBesideValidatorsThatRemember`.
