# The command said "never" of ABCI bytes that anyone could still apply

**Found by** a model that tested the clients with real processes (clients-5).

**How it showed.** `revoke` of a keyed file for an ABCI application exited with 0, and its holder then sent the leg in a transaction of his own. Likewise `tx` exited with 1 after a deadline had passed, and the payee took the bytes from the payer's history.

**Cause.** An ABCI application sees no sender, key or reference, so those bind only the payer's own transaction. Only two of the command's verdicts allowed for that.

**Fix.** Every verdict that has the legs, from its own copy or from the deciding entry, stays at 3 for such bytes, and says to spend the sequence. A revocation is still sent.

**What is left.** `receipt`, `payment` and `reference` have no legs for a transaction that never ran, and the libraries do not tell such applications apart. Their "not paid" holds only for the payer's own transaction.

**Test.** `TestAKeyOrARevocationIsNoNeverForABCIBytes`.
