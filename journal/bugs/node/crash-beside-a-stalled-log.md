# A process that crashed beside a stalled reader of its log did not end

**How it showed.** With its standard error a full pipe, a node that had panicked stayed, so nothing restarted it.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K24).

**Cause.** Go writes the report before it exits.

**Fix.** The log writes to a duplicate of descriptor 2. While a line waits and the pipe is full, descriptor 2 leads to `/dev/null`. The report of a crash at such a time is lost.

**Still open.** If the report itself is what fills the pipe, no code of ours runs any more: `TestACrashWhoseOwnReportFillsTheLogsPipeEnds` is expected to fail.
Three cures were thought through, and none was built. A descriptor that does not block cuts a long report beside a slow reader, and a socket, as under systemd, cannot be opened again for that.
A kernel timer that the process must keep winding would also kill one that is only paused. A second process behind `debug.SetCrashOutput` should work, at the cost of one for each node and application.

**Tests.** `TestANodeThatCrashesEndsWhileNobodyReadsItsLog`.
