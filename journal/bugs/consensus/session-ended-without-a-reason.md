# A node that learnt of an era late stopped "without a reason"

**Found by** the simulation's seed 1000010281 at 67333106, and not on real processes.

**How it showed.** A wiped validator caught up amid changes of validators, and exited with "consensus stopped without a reason".

**Cause.** A session ends itself when the book has learnt of an era too late for it. That was checked again after the state machine had stopped, and by then a last commit could have replaced the assumption.

**Fix.** The session remembers that it was stale, and starts afresh.

**Test.** Only that seed, which fails without the fix and passes with it. Another commit may give it another history.
