# A past quorum forged the fate of today's reference

Found by a model-run test of proofs at 5083a1bd (proofs-3).

A founder that had once held 7 of 10 gave today's payment an old expiry, and certified it as rejected at height 5. `reference` and both libraries believed that, which invites paying again.

**Cause.** A receipt is tied to its time by the expiry in its ID. In a history the node supplies the transaction, and nobody checked its signature.

**Fix.** An entry whose signers have at most a third of today's power needs its signature and seals. That alone is too little: a forger can name the holder as a party with keys of its own, or reuse bytes that lapsed.
So for a reference the client also asks today's validators for the root. If they have pruned it, the entry counts only if the holder's first keys signed its expiry.

The first attempt refused the forgery and then every honest answer, since the forged certificate stayed in the cache for its height. Such a certificate no longer stands in for another.

The second asked only the client's own endpoints. A model-run retest showed that a client of one follower then never learnt the fate of a prepared file (payer-1). Where nothing else can decide, it now asks the charter's validators, named or not.
To believe the one follower would have been simpler, but it may be the forger.

**Cost.** One call to each validator, for such entries only. Once over two thirds of the power has changed keys and pruned the height, `reference` cannot confirm a prepared file or a payment by replaced keys. `receipt` still can.

**What remains.** Past validators can still invent their own transactions at their own heights, as security.md says.

**Tests.** `TestAClientOfOneFollowerLearnsAFateThatPastValidatorsCertified` and `TestAPastQuorumCannotForgeTheFateOfAReference`.
