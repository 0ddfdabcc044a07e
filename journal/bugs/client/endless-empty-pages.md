# One node kept `reference` paging without end

Found by a model-run test of proofs at 5083a1bd (proofs-6).

Each page was empty and one index further, and counted as good service.

**Fix.** An empty page that is not the last must end at a whole height, and its node is avoided for the next. An honest node gives one only after some 300 million transactions, so that costs little. TypeScript's `reference` asks all nodes at once, under one deadline.

**Tests.** `TestBothClientsRefuseACursorThatLeadsNowhere` and `TestThePageAfterAnEmptyOneComesFromAnotherNode`.
