# A lookup that a sweep overtook could call a settled transaction pending

**How it showed.** Only in a test that stages the race. A lookup scans the index, and then reads the key that says where its transaction was settled.
If a hole was cut between the two, that key was gone. Until the sweep had emptied the caches the record was still there, so the answer was `pending`. The next lookup said `pruned`.

**Found by.** A tester, by reading.

**Cause.** The lookup took the lack of that key for proof at any height above the base that it had seen at its scan. Ordinary pruning raises the floor before it deletes, which stops the read of the record. A hole leaves the floor where it is.

**Fix.** It looks at the base again after it has read the key. At or below that, it says `pending` only if the queue of its last height holds the transaction.
`unknown` was never at risk, since the scan sees the index as it was at the extent that it returns.

**Cost.** One more read lock for each lookup of a pending transaction.

**Test.** `TestALookupThatASweepOvertakesCallsNoSettledTransactionPending`.
