# A dry run froze the node

**How it showed.** `TestAStormOfReadsIsAnsweredOrToldWhenToRetryWhilePaymentsSettle` hung in one run of the gate out of three. With 18 copies side by side it hung in 6 of 64, each time with everything waiting for the executor's lock.

**The cause.** A dry run asked for the open height with a nil test for tentative ones. If it came after the state had advanced and before the next height had opened, a tentative height matched, and the nil function panicked under the lock.
The HTTP server recovered from that, so the node neither died nor went on. Any client could bring it about by chance, since heights have been in flight.

**The mend.** The dry run passes a test that refuses every tentative height. None of 162 runs then hung.

`TestADryRunBetweenTwoHeightsWaitsForTheNext` stages that moment, by holding the first lock that the opening of a height takes. With the nil test put back it did not fail but hung, as the node had.
So `wait.Change.Await` now frees its lock when a condition panics. Other locks that a handler takes without `defer` could still be left held.
