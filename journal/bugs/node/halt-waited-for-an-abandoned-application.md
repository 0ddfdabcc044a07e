# A node never exited at its halt height while any application was down

**How it showed.** With a suspended application that no longer started, or an installed one that nobody ran, no validator had exited a minute after the halt height. `status` did not say why.

**Found by.** A model-run test of the operator's tools at 5083a1bd (operator-3).

**Cause.** The halt waited for every application of the charter, and none can be removed.

**Fix.** The status names each application that the halt waits for. One that is suspended or has never run is given up once it has not answered for 10 s, unless the node runs it and its process lives on, as while it loads. If it has never run it has nothing to save, and the exit status is 0. Otherwise the status is 1, with its name. Any other application is awaited as before.

**Cost.** Such a halt takes 10 s longer.

**Tests.** `TestAHaltPassesWithoutAnApplicationThatHasNeverRun`, `TestAHaltEndsWithoutASuspendedApplicationAndSaysSo`, `TestTheStatusNamesTheApplicationThatAHaltWaitsFor`.
