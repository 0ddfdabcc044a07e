# Copies of one transaction took the room for receipts

**Found by** [the design of the API's bounds](../../decisions/api-bounds.md), which left it open (K70).

**How it showed.** One stream's copies of a pending transaction held seven eighths of the receipts that a node may owe, so busy clients were refused.

**Cause.** Each copy is owed a receipt. It costs no signature, no credit and no room in a lane, and yet counted like a new transaction.

**Fix.** Copies may take an eighth. Beyond that each is refused as `OVERLOADED`, unless its stream is owed under 64 receipts. The other transactions of its batch are admitted.

**Cost.** During such a flood, a busy client's own repeats are refused. It still gets the first one's receipt.

**Tests.** `TestCopiesOfOneTransactionDoNotTakeTheRoomForReceipts` and `TestAFloodOfCopiesIsRefusedAndNoOtherTransactionOfItsStream`.
