# An asset with two decimals was shown 10,000 times too small

Found by a model-run test at 5083a1bd (books-3).

500.00 of a bond became 0.05 in receipts, queries and statements once it was in the ledger.

**Cause.** Statements, and the built-in schemas, gave every asset six decimals.

**Fix.** Statements take them from the issuer's verified schema. So does a field with `unit_of` and six decimals in any other application, in the command, the API and the page.
Other decimals beside `unit_of` stay, since they may be a rate's. The schemas themselves are unchanged, since charters hold their hashes. It costs one more fetch for each issuer.

**Test.** `TestAnAmountHasItsIssuersDecimalsInAnyApplication` and `TestAnIndexerAwaitsItsNodeAndAStatementHasTheIssuersDecimals`.

A model-run test of the connectors at 35f00689 found one more case (edges-5). Where no charter names the issuer's schema, one node could say that there is none, and the statement showed the smallest units as whole ones, and as reconciled.
It now names them as units, and is not reconciled. Test: `TestAnAssetWithoutASchemaHasNoProvenUnit`.
