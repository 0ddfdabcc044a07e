# A read that drew three late nodes in a row took over 700 ms

Found by CI before 5083a1bd (K118). `TestReadsGoToANodeThatCanAnswer/late` failed about once in 500 runs, and only the test was changed: it took its p99 over three clients.

**Cause.** A read's patience doubled with each attempt, so the fourth began after 700 ms. In the first second in which a third of the nodes are late, one read in 500 needs a fourth.

**Fix.** The patience now doubles only from the third attempt on, so the fourth begins after 400 ms. The hedges' budget is the same. The test is again as it was at be37683.

Of 600 runs, 2 failed before, with a p99 of 947 ms against the limit of 600. None failed after, and the highest p99 was 567 ms. The draws are random, so a failure is still possible: five of 500 reads must now each draw four late nodes.
