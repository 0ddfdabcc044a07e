# A running indexer wrote the old schema's names

Found by a model-run test at 5083a1bd (books-6).

It wrote `gross` where the council's new schema had `net`. So did `history --follow`.

**Cause.** It dropped its schemas when the client learnt of a charter, and nothing made the client look for one.

**Fix.** An amendment has 64 heights' notice, so it proves the terms again after that many, or at a pending charter's start, and keeps schemas by hash. `history --follow` fetches its own as often.

**Test.** `TestARunningIndexerFollowsTheChartersSchema`.
