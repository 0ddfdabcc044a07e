# A cancelled query freed its turn while the application went on with it

**Found by.** The review of b06c467, by reading the API.

**Cause.** The caller's cancellation reached the call to the application, which then returned at once. An application that cannot stop, as most ABCI ones cannot, could so be given queries as fast as they were cancelled.

**Fix.** Only the limit of a second ends that call, and the turn lasts as long. A query that takes longer still outlives its turn, but only eight of those begin in a second.

**Test.** `TestACallerThatLeavesDoesNotCancelItsQuery`. A node that stops may wait a second longer.
