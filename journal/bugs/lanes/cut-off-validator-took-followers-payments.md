# A validator that was cut off went on admitting what followers passed on

**Found by** a model-run test of access at 5083a1bd (access-2).

**How it showed.** One validator of four lost its links to the others. About a quarter of the payments that were sent to a ready follower lapsed, or were refused as `OVERLOADED`.

**Cause.** Only the API checked the node's standing. The follower drew one validator, and tried no second.

**Fix.** A validator that is not current, or admits nothing, gives an empty reply, and the follower tries up to five others. That costs it a round trip for each.

**Test.** `TestAFollowerPassesOverValidatorsThatAreNotCurrent`.
