# A validator that missed the last height of its keys never said that they had retired

**Found by** `TestAValidatorReplacesItsKeysWhileAnotherIsDown`, which failed by chance on a crowded machine.

**How it showed.** A validator whose next keys were not in its home precommitted its last height. The others decided it and dropped their connections before it had their precommits. It stayed a height behind, and never told its operator to stop it and destroy its keys.

**Cause.** It took its keys for retired only by the certificate of that height, which no peer gives to a retired key.

**Fix.** It also does once it knows the charter, lacks the keys, and is turned away by over a third of the power. If the keys appear, it fetches the certificate with them, as it did before.

**Not chosen.** To admit a retired key for a while would also admit its thief.

**Test.** `TestAValidatorThatMissesTheLastHeightOfItsKeysSaysSo` waits for good without the fix.
