# A call that walked a list was up to twelve times slower

t-pay-3, found by a model-run test of the fix for clients-10, before any release. The gateway guessed zero for slots that it had not read. A list that ends in a sentinel then never ended, so each run burnt all its gas to gain five reads, and 1,000 entries timed out.

The first fix stopped guessing after a run with fewer than eight guesses. That brought clients-10 back for an array, whose entries hide behind a length that was guessed as zero (t-pay-7). Such a run now triples the reads that the next one waits for. So a list of 1,000 takes about seven runs, and an array still takes few round trips.

Test: `TestACallWhoseReadsDependOnEachOtherRunsSeldomAndStillGuesses`.

**What stays** (last-2, found by a later model-run test): a call that fails on a slot of zero ends at its first guess, so it still reads one by one, as in 4d36357a. `TestACallThatRequiresEachSlotTakesFewRoundTrips` is marked.
