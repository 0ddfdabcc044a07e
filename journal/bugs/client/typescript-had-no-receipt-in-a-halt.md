# TypeScript got no receipt and no named height while the chain stood

Found by a model-run test of clients at 720fe602 (quay-5). With two of four validators down, the commands verified receipts and named heights. TypeScript threw `Unanswered` for the whole halt, so a program could not learn whether it had paid.

**Cause.** Every read first wanted the newest height from over a third of the power, which no node gives without a quorum.

**Fix.** A receipt or a named height needs only the links. For those, a node counts once it has shown all its links and then says that it is catching up. The client still waits up to 3 s for nodes that do know the newest height.
Any other fate than a receipt needs a full sync, as before.

**Test.** `TestTypeScriptReadsWhatIsFinalOnAHaltedChain`.

**The web page** still said "Not verified" then. It took the transaction's bytes from the sender's history, which no node serves without a quorum.
A node that is not current now sends the bytes with the view, and the page checks that they have the receipt's ID. The charge stays "not known" until the chain goes on.
Test: `TestThePageVerifiesAReceiptWithoutAQuorum`.
