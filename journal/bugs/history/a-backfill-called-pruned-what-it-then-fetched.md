# A backfill called receipts pruned that it then fetched and served

**Found by.** A model that tested the core in the round after 4d36357a.

**How it showed.** A quiet network got busy just before a validator's disk was replaced. For some seconds the new disk called an old height and its receipt `PRUNED`, although no node had pruned anything, and then served them.

**Cause.** Under a retention by size, a backfill estimates how many heights fit from the size of those that it holds. Those were the large ones. The API calls any missing height pruned that is not sought.

**Fix.** While such a backfill goes on, all the lower heights that a peer lists count as sought. The estimate still decides what is fetched next.

**Cost.** A height that turns out not to fit is `HEIGHT_NOT_REACHED` until the backfill has ended, and only then `PRUNED`.

**Test.** `TestABackfillCallsNoHeightPrunedThatItGoesOnToFetch`.
