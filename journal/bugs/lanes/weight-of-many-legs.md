# Limits by weight counted a quarter of what small bundles take in memory

**How it showed.** A cut of 32 MB was 166 MiB once parsed, and the table of costs said 58 MB. Batches with a weight of 5 MB took 20 MB, so the lanes' credit and the cache were four times what they said.

**Found by.** The review of b06c467, by measuring a parsed cut against the table of costs.

**Cause.** A bundle of 16 empty legs has 195 bytes and weighed 256, but takes about 1,000 parsed.

**Fix.** A transaction weighs at least 64 for each leg, so a batch takes at most 2.25 times its weight. A cut's validity goes by bytes, and is a rule of consensus: that bound stays, and docs/design/security.md now has its true cost of 175 MB.

**Tests.** `TestABatchTakesLittleMoreMemoryThanTwiceItsWeight` and `TestAParsedCutIsNoLargerThanTheTableSays`.

**Cost.** Bundles of five or more very short legs use up credit sooner. Weight is local, so no format changes.
