# A test of a read amid pruning sometimes pruned on the wrong goroutine

**Found by.** The gate, on a loaded machine. A model traced it.

**How it showed.** `TestAHoleThatIsCutAmidAReadIsNoFault/of_batches` read its batches where it expected them to be pruned, in 4 of 652 runs. At 4d36357a it did so in 4 of 200, so no later change was to blame.

**Cause.** The test was wrong, and the store's answer was right. The test cuts the hole when a file of the batch log is next opened, and took that for the read. But its log had files of 4 KiB, and starts a new file in the background, where it opens an older one to drop its pages. If that came late, it set off the cut, and the read was over before the hole was there. A stack trace at the trigger showed this in both failures of 192 runs, and in none that passed.

**Fix.** The test's log no longer fills a file. A restart ends the one that the hole is to free, so nothing happens in the background. The assertions are the same.

**Test.** It passed 1,000 runs under load. It fails 10 of 10 if `Store.Batches` looks only at the floor after a failed read.
