# Receipts were called pruned while the backfill fetched them

**Found by.** A model's reading of the documents at 5083a1bd (K92).

**How it showed.** After a jump or with a new disk, `GetReceipts` said *pruned* of a payment whose receipt the node had seconds later.

**Cause.** A lookup went by what history held, and not by what it sought.

**Fix.** While the backfill seeks a height that may have ordered or settled the transaction, `GetReceipts` and `Submit` refuse as `HEIGHT_NOT_REACHED`. Clients then ask another node, or wait.
A stream still ends such a submission as `pruned`, which there says only that it will bring no receipt.

**Cost.** One such ID has the whole call refused.

**Test.** `TestAReceiptThatIsBeingFetchedIsNotCalledPruned`.
