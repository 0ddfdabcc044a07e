# A slow seed of the simulation was taken to spin when it shared the machine with the tests

The fix below has been replaced: a seed's time now [leaves out its waits for a core](../../decisions/test-tiers.md).

**How it showed.** `.ci/run` failed with "seed 4904: the process died: signal: killed", and had passed on the same product just before.

**Found by.** A run of `.ci/run` (seed 4904).

**Cause.** A seed that takes two minutes of real time is killed. This one has slow links and much pruning, and passes in 55 s on a core of its own. Its profile is flat, and shows no spin.
But the simulation starts a process for each core, and `.ci/run` ran it beside all the tests and the examples, so the seed got under half a core.

**Fix.** The simulation has the machine to itself, as the trials do. Its limit, seeds and checks are unchanged.

**Test.** `.ci/run simulate`. A machine whose cores are less than half as fast would still fail it.

**Cost.** `.ci/run` takes about two minutes longer.
