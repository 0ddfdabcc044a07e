# A query of a past height changed with the upgrade

**How it showed.** be37683 rejected `ledger balance @a bonds-XS2`. After the upgrade the same height answered 0.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-8).

**Cause.** The ledger applied rules 1 to whatever was not a leg.

**Fix.** It goes by the rules of the query. No result of a leg changes.

**Tests.** `TestAQueryUnderRules0KnowsNoForeignAsset`.
