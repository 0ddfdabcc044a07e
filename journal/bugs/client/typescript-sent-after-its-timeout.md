# TypeScript sent a payment long after its timeout

Found by a model-run test at 5083a1bd (connectors-7).

Behind 16 references that waited for a hung application, one with 2 s was signed after 15.

**Cause.** The wait for a turn had no limit, and the timeout began after it.

**Fix.** It counts from the call, and the wait ends with it or with the signal. A program that queues more references than settle in three minutes needs a longer `timeoutMs`.

**Test.** `TestTypeScriptSealsAndQueuesOnlyAsAsked`.
