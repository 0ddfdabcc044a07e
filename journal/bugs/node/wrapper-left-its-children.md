# A killed node left a wrapper's children running

**How it showed.** An application behind a script that did not `exec` outlived a node that got SIGKILL.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K106).

**Cause.** The parent-death signal reaches only the child.

**Fix.** The child inherits the reading end of a pipe as descriptor 10. Linux is told to kill its process group when the other end closes. That costs a descriptor for each application.

**Tests.** `TestAWrappersChildEndsWithAKilledParent`.
