# An admitted transaction kept its whole message in memory

**How it showed.** While no height committed, one validator or follower made a validator keep 541 MB for 100 transactions, although its lane's credit was 51 MB.
It sent messages of 1 MB that held one new transaction and many copies of it.

**Found by.** The review of b06c467, with a test of the lanes.

**Cause.** Hand-offs and a follower's submissions are parsed as one batch, so each transaction pointed into the message and into one array of all its transactions.
Credit counts only those that are admitted. The next batch copies them, but a lane with 512 unordered batches makes no more.

**Fix.** `parseTxs` copies each transaction.

**Test.** `TestAnAdmittedTransactionDoesNotKeepTheRestOfItsMessage`, for both kinds of sender.

**Cost.** One more copy and hash of each transaction that is passed on.
