# A node a few heights behind a slow chain passed for current

**Found by** the black-box audit at 720fe602 (P62), on a crowded machine.

**How it showed.** A validator that was catching up over a thin link said `live`, and admitted, at height 514. Height 522 had been known for over 6.5 s, and the chain had then stood at 525 for 5 s.

**Cause.** A quorum's word counted once the node *knew of* its height. How far the node's own state could trail that was bounded only by 16 heights, which can be of any age.

**Fix.** Each renewal of the lease notes the height that was then the newest. A node is current only if it has reached the height of a renewal that has not run out.

**Cost.** A node that needs over 5 s, less a round trip, to run a height that it knows of is `replaying` meanwhile, and refuses submissions and reads of the newest state.

**Test.** `TestAFewHeightsBehindASlowChainIsNotCurrentForLong`, which failed before the fix. The audit's fault is random, and had passed before.
