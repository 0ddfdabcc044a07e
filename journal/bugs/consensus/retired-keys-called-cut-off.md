# A validator with replaced keys said that it was cut off

**How it showed.** Its status pointed to `recover-signer`, which cannot help.

**Found by.** A walk through the handbook, listed at 5083a1bd (K35).

**Cause.** Only the log knew that peers had refused its key.

**Fix.** The mesh remembers such a refusal until the peer is heard. If over a third of the power refuses, the status of a validator that does not vote says so.

**Cost.** None.

**Tests.** `TestTheStatusOfAValidatorWithRetiredKeysSaysSo`.
