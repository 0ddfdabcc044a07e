# The simulation's operator asked a node whose engine was not open

**Found by** seed 725005139 at c2abdc881, and listed by a model that read the journal (K153).

**How it showed.** The simulation panicked in `isAQuorumThatAwaitsTheFaulty`.

**Cause.** The operator checked once that a node was running, and then read its status up to twice. A status waits for locks, so the node can be restarted in between, and its new life has no engine yet.

**Fix.** Each read checks that the node runs.

**Test.** At c2abdc881 that seed panics without this change, and passes with it. Today's code gives the seed another history, so no test was added.
