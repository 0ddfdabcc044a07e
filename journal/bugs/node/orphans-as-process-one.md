# As process 1 of a container, the node reaped no orphans

**How it showed.** Under `unshare -pf`, each kill of the ABCI adapter left a zombie, and a failing wrapper left 22 in 20 s.

**Cause.** Process 1 inherits every orphan, and the supervisor waited only for its own children.

**Fix.** Every `megablock` command that finds itself process 1 reaps on SIGCHLD. It first looks which child has ended, without reaping it, and leaves those that the supervisor awaits. A plain `wait4(-1)` would take their exit statuses away.

**Left.** A wrapper that does not `exec` still leaves its children running when the adapter is killed, as the handbook says.

**Test.** `TestAsProcessOneTheNodeReapsOrphans`.
