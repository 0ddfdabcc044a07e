# An application that was stopped as it started called its socket busy

**Found by.** A long run of `TestNoFileOfAHomeCostsAKeyOrAReceipt`, in whose log it stood.

**How it showed.** After a kill, a node that stopped or reopened at once left "address already in use" in an application's log. The test took that for the node's complaint, and so checked less.

**Cause.** The application dials the socket that it finds, to see whether anyone listens. The stop had cancelled that call, which counted as an answer.

**Fix.** The stop does not cancel it. It costs nothing, since such a call never waits.

**Test.** `TestAStopDuringTheStartDoesNotCallAnAbandonedSocketBusy`.
