# One operator could keep every validator, and a follower, from starting

**How it showed.** An operator rotated its validator to the public key of a listed follower. Every validator that listed it then exited at its start, and so did the follower.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-4).

**Cause.** The mesh failed on a key that was both a follower's and a validator's, and the follower took itself for a validator.

**Fix.** Such a key stays the follower's until a handshake at the validator's address proves it. A home that has neither a consensus key nor a signer's record, and is not in the genesis, is a follower's.
To drop the follower instead would have let one operator cut an archive off, and end its claims.

**Cost.** A follower that really becomes a validator stays on the lists until it is taken off.

**Tests.** `TestAFollowerKeepsAKeyThatAValidatorHasOnlyNamed`, `TestAValidatorThatIsStillListedAsAFollowerIsAValidator`, `TestAFollowerWhoseKeyACharterNamesStaysAFollower`.
