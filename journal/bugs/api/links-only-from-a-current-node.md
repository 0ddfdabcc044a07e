# A node that was not current served receipts that a new client could not verify

**How it showed.** After a change of validators, an archive that was cut off answered `GetReceipts`, and refused `GetLinks`.

**Found by.** A model-run check of clients' records at 5083a1bd (record-3).

**Cause.** That call first wanted the newest certificate, although a link is true for good.

**Fix.** Such a node sends its links, and leaves out the proof that none is missing.

**Cost.** None.

**Tests.** `TestAChainGoesOnFromAFollowerAfterAChangeOfKeys`.
