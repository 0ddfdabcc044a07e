# A follower with a pass did not start if it had an address for an added validator

**Found by** a model-run test of the core at 720fe602 (tally-7).

**How it showed.** With `mesh.dial` for a validator that the council had added, and an old or empty `data/`, every start ended in "the genesis has no such validator".

**Cause.** A start fetches the links that would explain such a name, but it did not present the pass. Validators that had restarted no longer knew the follower's key.

**Fix.** It presents the pass there too.

**Test.** `TestAFollowerWithAPassStartsWithAnAddressForAnAddedValidator` fails without that.

## The same words, for a validator with changed keys

**Found by** a model-run test of the core at 9270abea (abacus-3). On an empty disk and 150 ms from its peers, such a validator exited at its first start, in 6 of 6.

**Cause.** It stopped fetching at the link that named its keys, and its config named a validator of a later one.

**Fix.** If the config still names a stranger then, it fetches the rest, as a second start did.

**Test.** `TestAValidatorWithNewKeysStartsOnAnEmptyDiskWithAnAddressForAnAddedOne`.
