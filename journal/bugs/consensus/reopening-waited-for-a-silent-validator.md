# A motion stopped the chain for 15 s, or for good, beside a silent validator

**Found by** a model that tested the core with real processes (core-1).

**How it showed.** The council corrected an application's config while one of four machines was silent, and the chain stood for 15.3 s. With powers of 70, 10, 10 and 10 and two silent, it still stood after 50 s.

**Cause.** Every node opens itself again for such a motion, at one height. Each new engine answered that it was starting, so they took each other for machines that might be failing back together. A key with over two thirds waited without a timer.

**Fix.** A closing engine hands the next its stint, if it had found the chain and had its memo. While the next is in that same stint, it is not starting. It claims no more than its process did a moment before, and a memo that is lost or voided ends that.

**Cost.** None. A node of 4d36357a still says that it is starting, and one without a place for its memo still takes a reopening for a reboot.

**Test.** `TestEnginesThatReopenInTheirProcessesWaitForNoSilentValidator`, which also checks that a reopening does not end the wait of a real restart.
