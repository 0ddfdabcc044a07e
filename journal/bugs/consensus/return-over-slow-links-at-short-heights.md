# A return over slow links never ends at 50 ms heights

**Open.** The simulation found it in 2 of roughly 390 worlds of whole nodes with 50 ms heights: seeds 125000744 and 125000936, shortly after heights in flight were added. Any change to the product redraws them.

Both had an absence beyond the retention, and then links of 1 s in the calm. Two minutes later the validator's engine was within a few heights of the tip, and it was still fetching each height from history.
Its status said "execution is catching up, and until then the key cannot know whom it must hear from".

**The likely cause,** from the stories alone. A replay trails by a few round trips, whatever the interval. In one story that was about 55 heights. A key needs execution within 62 heights to know the rosters,
and within 40 to vote. At 125 ms those are 7.7 s and 5 s, and at 50 ms they are 3.1 s and 2 s. We did not check that the same worlds pass at 125 ms, or that a longer interval cures it.

**What might mend it.** A validator whose engine is at the tip could take the newest heights from its lanes, as one that trails a little does. Or proposers could lengthen heights while a connected validator is returning.

It has no scripted test yet.
