# A bound on free growth opened the reserve to strangers

**Found by** a reading of the journal at 5083a1bd (K68).

**Cause.** The node sent a leg only the sum of its free and its bought growth, and the kit took any such bound for a purchase. With `free_growth` at 128 or more, that paid for a record.

**Fix.** Under [format 3](../../decisions/format-3.md) a request also has the free part. From `KitRules` on, the kit then admits a leg to the reserve only if it has bought all that it adds. It takes both gates, since nodes and programs are upgraded apart.

**Cost.** None.

**Tests.** `TestFreeGrowthDoesNotOpenTheReserve`, `TestOnlyFormat3TellsWhatGrowthIsFree`.
