# A call that walked a list was up to twelve times slower

t-pay-3, found by a model-run test of the fix for clients-10, before any release. The gateway guessed zero for slots that it had not read. A list that ends in a sentinel then never ended, so each run burnt all its gas to gain five reads, and 1,000 entries timed out.

A run that has guessed fewer than eight keys is now the last to guess. Such a call costs one wasted run more than in 4d36357a. Independent reads that follow a list are then made one by one, as in that release.

Test: `TestACallThatWalksAListGuessesOnlyOnce`.
