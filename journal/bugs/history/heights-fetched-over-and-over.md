# A replay that was held up fetched the same heights over and over

**How it showed.** A returning validator waited 93 s for two stripes of height 1, which a silent faulty peer held. Meanwhile it used up both honest peers' serving rate on a dozen later heights: it fetched height 17 164 times.

**Found by.** A sweep of the simulation (seed 20722996, at 98bac95d).

**The cause.** The pipeline drops the heights that do not fit in `aheadBytes`, but it chose how far to fetch by the mean of the last few. Large heights were held and small ones came last, so each poll started the dropped ones again.
Their certificates are not in the log, so they came from peers. Those were never idle, and [a busy peer copies an overdue piece](../../decisions/pull-scheduler.md) only once it leads the holder by 2 MiB.

The simulation made that long. It divides the serving rate by 512 but not that lead, which so took 85 s and not a sixth of a second. The waste is real at any scale.

| At 98bac95d | Fetches of height 17 | First prevote for a block |
|---|---|---|
| As it was | 164 | None in 120 s |
| The lead divided by 512, as a probe. Its history differs before the stall. | 1 | At 19 s |
| The fix | 2 | At 20 s |

**The fix.** The pipeline starts no height for memory beyond those that already fill it. It fills the log ahead as before. The simulation keeps its unscaled lead, which is the harsher.

**The test.** `TestHeightsThatDoNotFitAreNotFetchedOverAndOver`: 60 heights took 555 fetches in ten polls, and now take 60.
