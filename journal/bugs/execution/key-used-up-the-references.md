# A replaced key left its account without any reference

**Found by** a model-run test of earlier testers' leads at 5083a1bd (leads-5).

**How it showed.** Whoever held a key sent 33 transactions. After `account lock`, every number was `stale_reference` or `duplicate`, so the account could neither repeat a payment safely nor sign offline.

**Cause.** A row forgets its lowest ranges by raising its floor, and nothing bounded how high a reference could be.

**Fix.** Under [format 3](../../decisions/format-3.md), a reference above 2^63 lies at most 2^20 above the account's highest. To reach the top then takes 2^43 transactions.

**Cost.** A random or hashed reference must be cut to 63 bits. The find's script now stops at that rejection.

**Test.** `TestAKeyCannotUseUpItsAccountsReferences` shows the bug under format 2, and its absence under 3.
