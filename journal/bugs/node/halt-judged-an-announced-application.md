# A halt failed beside an application that was only announced

**Found by** a model-run test of the operator's tools (wrench-7).

**How it showed.** The council installed an ABCI application whose command failed, and the node halted before that held. It exited with 1 and "Do not upgrade", at every start.

**Cause.** The halt waited for the applications of its height, and then judged how all that any charter names had ended.

**Fix.** It judges only those of its height.

**Test.** `TestAHaltPassesBesideAnApplicationThatIsOnlyAnnounced`.
