# An application that singles kept busy ran no bundle

**How it showed.** One payer sent 90 singles a second to an application whose calls take 10 ms. Every single applied, with a median of 0.4 s.
Others' bundles and one-leg files, which cost the application nothing, waited 13 to 30 s, and most expired. At 70 singles a second they waited up to 16 s.

**Found by.** Stress tests of ee4f8228 on real processes.

**Cause.** Legs run only in an application that settles all its segments, this height's included. A proposer waited about 112 ms for those, and not at all for a copy that was already behind.
So one late segment put the application behind, and steady singles kept it there.

**Options.**

| Option | |
|---|---|
| Run legs before the singles that still wait | Those have been run ahead already, and would run again on top of the legs. An application that is 90% busy has no time for that. It also changes the order of results. |
| Stop running ahead at an agreed place in the queue | The application would idle for a height or two each time, and fall further behind. It needs a new rule in the format. |
| Wait once a bundle is a second old | A bundle that cannot run for another reason grows old too, and would make every height wait. Two busy applications could also take turns for ever. |
| **Wait at heights that are known beforehand** | This was built. |

**Fix.** Every second height lets a busy application finish one block interval of work, every fourth two, and so on up to 500 ms, if bundles wait for it and its measured pace says that it will.
Each validator adds that time to the round's work, so the timeouts allow for it.

**A mistake on the way.** The first version also waited when no quorum had yet reported any of the backlog. A stall that caught the voters just after the proposer had run a segment then failed a second round,
and bystanders waited 465 to 600 ms where they had waited 300 to 410. `TestAStalledApplicationCostsBystandersOneShortWait` showed it.

**Figures.** Under the same load, singles took a median of 274 ms and at most 685, and all ten bundles and ten files applied within 565 ms (one run, on a crowded machine).

**Tests.** `TestABusyApplicationStarvesNoBundle`, and `TestNobodyWaitsForABusyApplicationInVain` for the bystanders.

**Cost.** Other applications' users share the wait, which is at most 500 ms at one height in eight. An application that is further behind than that still runs no bundle until it has caught up.
