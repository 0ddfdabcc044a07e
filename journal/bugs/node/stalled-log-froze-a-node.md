# A node froze when the reader of its log stalled

**How it showed.** With standard error a full pipe, as under a pager or a stuck journal daemon, a node that was starting never answered. One that was running blocked at its next line, and did not stop on SIGTERM.

**Found by.** A tester of the operator's tools suspected it, and a developer confirmed it with real processes.

**Cause.** Every line was written by the goroutine that logged it, under the handler's lock. The line `stopping` comes before the stop's own time limit begins.

**Fix.** The node, the kit and the ABCI adapter write through `logqueue`. A line is awaited for up to 100 ms, so that with a sound reader a crash loses none. While the reader is behind nothing waits: 1 MiB of lines is held, and the rest are dropped and counted in a warning.

**Cost.** Those lines are lost, and so is what is still held 3 s after the process has finished its work. Each line takes a goroutine.

**A bug in the fix.** A tester saw that a full queue also dropped the error that ended the process. The queue now makes room for that, so a reader that catches up within those 3 s gets it: `TestTheFinalErrorReachesAReaderOfTheLogThatWasFarBehind`.

**Limits.** Go itself writes the report of a panic, so a process that panics beside a stalled reader stays until that reads, or until it is killed. That is a known issue, and `TestANodeThatCrashesEndsWhileNobodyReadsItsLog` is expected to fail.
No fix was built: to make standard error non-blocking would change it for every process that shares it.

**Tests.** `TestANodeRunsAndStopsWhileNobodyReadsItsLog`, which stages only the node, and `TestAStalledReaderCostsOneShortWaitAndTheLinesThatDoNotFit`.
