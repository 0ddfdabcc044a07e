# A reconciled statement left out a bond

Found by a model-run test at 5083a1bd (books-2).

The account had held it since before the index's `--first-height`.

**Cause.** The assets came from the genesis and from the index's movements.

**Fix.** Such a statement is not reconciled, says why, and proves any asset that `--asset` names. It cannot find them itself: a state is ordered by the hashes of its keys, so no range proves an account's holdings.
A list of them in the ledger would take new rules, and would lack what is held already.

**Test.** `TestAStatementOfALateIndexSaysThatItMayLackAnAsset`.

## What remains

A model-run test (folio-3) deleted from a full index every movement of an account's bond. Its statement left the bond out, and was reconciled.
The assets of other applications are known only from the index. To find them otherwise takes the account's whole history from an archive, or an index that is built again. Neither was tried.
`TestAnIndexThatHasLostAllOfAnAssetsMovementsIsNotReconciled` shows it.
