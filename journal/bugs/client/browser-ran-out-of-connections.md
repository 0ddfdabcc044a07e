# In a browser, one hung application stopped all the others

Found by a model-run test at 5083a1bd (connectors-5).

With eight transactions waiting for the notary, reads and payments in the ledger timed out.

**Cause.** Each held a call open, and a browser has six connections to a node by HTTP/1.1.

**Fix.** At most three calls wait at a node. Other transactions share one poll each block interval, which delays their receipts by up to that.

**Test.** `TestTransactionsThatWaitLeaveABrowserSomeConnections`.
