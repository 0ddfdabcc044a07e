# The web page called a settled transaction pending

**How it showed.** A node had restarted, and its ledger was still replaying. At height 418 its page said that a payment which had applied at height 6 was pending. `GetReceipts` rightly refused to answer.

**Found by.** A tester of the clients and connectors, with real processes.

**Cause.** History calls a transaction pending while the node lacks the results of the sub-block that settled it, and names that sub-block. The API looks at that name, and the page did not.

**Fix.** The page refuses too, and says which height settled the transaction.

**Cost.** None.

**Test.** `TestASettledTransactionIsNotCalledPendingWhileItsApplicationTrails`.
