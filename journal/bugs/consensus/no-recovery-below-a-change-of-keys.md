# No recovery from a follower that stopped below a change of keys

**Found by** a model-run test of the core at 9270abea (abacus-2).

**How it showed.** Most of the power changed its keys, the follower stopped just before that held, and every validator later lost `data/` and `signer/`. After `recover-signer --void-above` the chain stood. With a backup of the old keys it went on.

**Cause.** The heights up to the change must be signed anew by the old keys, which a node deletes once it knows their last height.

**Still open.** Nothing was built. Nodes could keep the old keys until each listed follower has that height, but retired keys that linger can forge their heights. The handbook now names the backup.

**Test.** `TestAChainGoesOnFromAFollowerThatStoppedBeforeAChangeOfKeys` is expected to fail.
