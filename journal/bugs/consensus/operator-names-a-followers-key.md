# One operator could keep every validator, and a follower, from starting

**How it showed.** An operator rotated its validator to the public key of a listed follower. Every validator that listed it then exited at its start, and so did the follower.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-4).

**Cause.** The mesh failed on a key that was both a follower's and a validator's, and the follower took itself for a validator.

**Fix.** Such a key stays the follower's until a handshake at the validator's address proves it. A home that has neither a consensus key nor a signer's record, and is not in the genesis, is a follower's.
To drop the follower instead would have let one operator cut an archive off, and end its claims.

**Two bugs that this fix brought,** found by a model-run test of it. A follower that had really become a validator was still awaited as a follower (keys-4). And a reload of the list made it a follower again, whose greeting got an answer without testimony, so that a rolled-back key signed twice (keys-5).
A proven key now leaves the followers and stays proven, and a node refuses a validator's greeting from what it takes for a follower: `TestAPeerThatTakesAValidatorForAFollowerDoesNotTestify`.

**Cost.** None.

**Tests.** `TestAFollowerKeepsAKeyThatAValidatorHasOnlyNamed`, `TestAValidatorThatIsStillListedAsAFollowerIsAValidator`, `TestAFollowerWhoseKeyACharterNamesStaysAFollower`.

**The cause in the rules** is mended by [format 3](../../decisions/format-3.md): new keys sign the call, which also shows any slip in it. A key that only a remote signer holds then needs a motion.
See `TestAnOperatorCannotNameKeysThatItDoesNotHold`, `TestAProofOfKeysHoldsForOneCallOnly` and `TestAmendProvesOnlyTheHomesKeysUnlessForced`.
