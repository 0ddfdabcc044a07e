# One liar could choose why a read was refused

**How it showed.** An honest node refused a query as rejected, and a liar then called it malformed, in words of its own. The client returned the liar's code and words as the confirmed answer, although every honest node said otherwise.
A liar could not have a read refused that honest nodes answer.

**Found by.** A reviewer of the client suspected it, and a developer confirmed it in a test.

**Cause.** `ask` added up the power of all who blamed the request, whatever their reasons, and returned the refusal that took the sum over a third.

**Fix.** A refusal is certain once more than a third of the power has given the same code and the same words. Until then the client asks on. If all in reach agree only in the code, it returns that code and marks the words as unconfirmed.
If they do not agree in a code either, it gives up. `PRUNED` is as before: it is true of one node alone, so its oldest height is one node's word.

**Cost.** Where honest nodes differ in their words, a refused read asks all of them, in place of a third, and waits for those that do not answer.

**Test.** `TestALiarCannotChooseWhyAReadIsRefused`.
