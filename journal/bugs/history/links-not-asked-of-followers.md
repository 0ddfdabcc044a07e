# After a change of validators, a recovery from a follower never went on

**How it showed.** All validators lost their disks and followed the handbook. They stayed at height 0, and advised taking the follower with the only copy off their lists. One with replaced keys could neither start nor run `recover-signer`.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-1).

**Cause.** Nobody asked a follower for links, so its certificate did not verify.

**Fix.** A running validator asks its followers too. One that cannot start without links listens for them meanwhile, and `recover-signer` works without the charter.

**Cost.** Without the charter, `recover-signer` cannot check the name that confirms it.

**Tests.** `TestAChainGoesOnFromAFollowerAfterAChangeOfKeys`.
