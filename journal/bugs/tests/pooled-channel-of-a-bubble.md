# A test in fake time could crash a later test of its package

**How it showed.** Not by itself. A new test that pruned in fake time died with "send on synctest channel from outside bubble", so the others were searched for the same fault.

**Found by.** The record does not say who found it; the tests were searched for it after a new one had died of the same fault.

**Cause.** Pebble keeps a channel in a pool that all its databases share, and uses it whenever it writes a table. `TestFailedImportsByChoiceLeaveAReplayMostOfTheTime` adds 10,000 heights in a bubble, which is enough for a table.
The next test to write one died, and the whole package with it, unless two collections had emptied the pool in between. With `GOGC=off`, and `TestNoLayoutOfHistoryLetsAnImportSkipResults` next, that happened six times in six.

**Fix.** The test, which runs alone, ends with two collections. The same command then passed six times in six. No assertion has changed. A test that prunes or flushes a database must stay out of fake time.
