# Receipts were called pruned while the backfill fetched them

**Found by.** A model's reading of the documents at 5083a1bd (K92).

**How it showed.** After a jump or with a new disk, `GetReceipts` said *pruned* of a payment whose receipt the node had seconds later.

**Cause.** A lookup went by what history held, and not by what it sought.

**Fix.** While the backfill seeks a height that may have ordered or settled the transaction, `GetReceipts` and `Submit` refuse as `HEIGHT_NOT_REACHED`. Clients then ask another node, or wait.
A stream cannot refuse what it has admitted, so it looks such a transaction up again every second, in its own turns. The web page answers 503. Both said *pruned* at first, which a second reading found. So did `GetRoots`, as a model-run test showed (mallet-3).

**Cost.** One such ID has the whole call refused, and keeps its stream open.

**Tests.** `TestRootsThatAreBeingFetchedAreNotCalledPruned`, `TestAReceiptThatIsBeingFetchedIsNotCalledPruned`, `TestAStreamCallsNoReceiptPrunedThatIsBeingFetched` and `TestThePageCallsNothingPrunedThatIsBeingFetched`.
