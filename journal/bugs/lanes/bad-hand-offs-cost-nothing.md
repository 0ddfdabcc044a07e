# Hand-offs with wrong signatures cost their sender nothing

**How it showed.** By reading, one validator could keep half of another's verifying cores busy, and those are the ones that check its clients' transactions.

**Found by.** The review of b06c467, by reading the lanes.

**Cause.** A transaction that fails its check returns its credit at once, and a hand-off brought no blame.

**Fix.** An honest validator has checked what it hands off, so a bad transaction there is now the same offence as one in a batch. The offender's hand-offs are dropped unread for the term of 5 s.

**Test.** `TestAfterABadHandOffThatValidatorsNextAreNotChecked`.

**Cost.** None for honest validators.
