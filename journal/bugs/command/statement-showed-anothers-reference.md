# A statement showed another party's reference on a debit

Found by a model-run test at 5083a1bd (leads-13).

Bob's debit had reference 7, which was Alice's, while his own 7 was unused.

**Cause.** The column was the transaction's reference, whoever held it.

**Fix.** It is shown only if the leg acted for its holder. A further column would have moved the others under programs that read the CSV.

**Test.** `TestADebitHasOnlyItsOwnAccountsReference`.
