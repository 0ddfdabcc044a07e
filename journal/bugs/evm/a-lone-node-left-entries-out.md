# One node that left entries out made calls answer from a state that never was

**Found** by a model that tested 4d36357a (evm-14). With a liar as its only `--node`, a gateway mixed the records of two states in one call. With honest nodes it then stopped at a gap, for good.

**Cause.** It took the end of a page of history for a height that has the latest block's state, whoever had said so.

**Fix.** The index gets only heights that are known to be whole. Either over a third of the power stands behind the pages, or the proven `head` at their end has the same block and count of receipts. Until then the newest block is held back.
A gap no longer ends the gateway, which reads the history again. Every other time it goes back to its last block, which mends an index that 4d36357a has stored past a missing one.
If the gap is still there by the word of a third, the index is of another history, as after a voiding, and the gateway stops. So it does if its first `tick` settles at a height that the index already has.

Checking `head` only in each call, as was proposed, would leave half a block and a missing receipt in the index. It would also leave a drop's proof resting on the liar's word.

**Cost.** None with the default endpoints. With too few of them, each page costs one more proven read before its block is shown.

**Tests.** `TestALoneNodeThatLeavesEntriesOutChangesNoState`, `TestAnIndexThatIsPastAMissingBlockGoesBack`, `TestAnIndexOfVoidedHeightsServesNothing`.
