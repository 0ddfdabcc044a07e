# Reads of the last 60 heights were pruned after a leap

**Found by.** The black-box audit at c404755e, after which its rule was narrowed (K91).

**How it showed.** A validator that had been away for a minute was ready, and called heights pruned that were seconds old.

**Cause.** Its applications leapt to the newest height, and never had the states just below.

**Fix.** A leap by choice lands 60 heights short of the tip, and the applications run those.

In one run each on four real validators, 14 of the last 60 heights were unreadable at 5083a1bd once the node was ready, and none with this.

**Cost.** The return takes the replay of 60 heights longer, which are at most 8 MiB.

**Open.** With heights of over 136 KiB it still lands at the tip: an application that trails by 16 MiB leaps again, and a slow node's jump would gain nothing. That is argued, and was not measured.
So it does if the peers have pruned the next height. A replay after a crash also keeps only every 64th of the older heights, although the node may have served the others.

**Test.** `TestALeapUnderHeavyLoadLeavesThePromisedHeightsToRun` checks the light load, and is expected to fail for the heavy one.
