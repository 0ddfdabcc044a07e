# The index kept a void payment, and skipped a real one

Found by a model-run test at 5083a1bd (leads-3).

After `recover-signer --void-above`, a statement listed the void payment and was reconciled.

**Cause.** The indexer went on from its last height without comparing it with the chain's.

**Fix.** It compares root and time at each resumption, and so does a statement. While it runs, each manifest must have the time of the header below it. On a difference it stops. It deletes nothing, since the index may be the only record of what was voided.

**Test.** `TestAnIndexWithVoidHeightsGoesNoFurther`.
