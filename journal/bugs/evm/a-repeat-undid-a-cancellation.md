# A repeat of a replaced payment threw out its replacement, and paid

**Found** by a model that tested 4d36357a (clients-9). A payer cancelled a payment that waited behind a gap, and its wallet then sent the first bytes again.

**Cause.** Whatever came last replaced a transaction that had not been sent.

**Fix.** A lower tip replaces nothing, and neither does a transaction that has left the pool before. Ethereum's rule, which demands a higher tip, would allow no replacement in an instance without coins.

**Cost.** None.

**Test.** `TestARepeatDoesNotUndoItsReplacement`.
