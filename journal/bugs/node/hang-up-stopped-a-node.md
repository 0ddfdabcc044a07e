# SIGHUP stopped a node for good, even under nohup

**How it showed.** By reading: the program handled SIGHUP like SIGTERM, which undid `nohup`. The node exited with status 0, so its unit did not start it again.

**Found by.** The review of b06c467, by reading the commands.

**Fix.** SIGHUP stays ignored if it was at the start. Otherwise the node stops in order, and exits with status 1.

**Test.** `TestAHangUpNeverStopsANodeAsIfItWereDone`.

**Cost.** None.
