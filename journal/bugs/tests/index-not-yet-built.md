# A test asked for a history before its node had an index

**Found** by CI at 35f00689: `TestBothClientsRefuseACursorThatLeadsNowhere` got `HEIGHT_NOT_REACHED` where it expected a forged reply.

**Cause.** A new node indexes the heights from before its start in the background, and rightly refuses them until then. The test allows its client one attempt.

**Fix.** `apitest.Chain.Serve` returns once the index lacks nothing, which also covers the other tests that ask for histories.
