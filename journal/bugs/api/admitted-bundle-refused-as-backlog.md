# A bundle that had been admitted could be refused as backlog, and then apply

**Found by.** The review of b06c467, by reading the API.

**Cause.** The door for bundles comes before the lane's check for duplicates. So a retry could lose its lot while the first copy was in a lane.

**Fix.** The API withdraws that refusal if any lane on the node holds the transaction, or if it has been ordered since the door judged it.
A node cannot know of a copy that another has admitted and not yet sent, so the promise now names that case. Only a receipt or a lapse says what became of a transaction that was sent more than once.

**Test.** `TestARetryOfAnAdmittedBundleIsNotRefusedAsBacklog`. The fix costs two lookups in memory for each such refusal.
