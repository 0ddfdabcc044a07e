# Lowering `state_memory_mib` made an application take more memory

**Found by** a model-run test of resources under stress at 5083a1bd (stress-7).

**How it showed.** With 32 MiB for a state of 87, the application held 346 MiB. With the default it held 199.

**Cause.** The cache of pages had at least 64 MiB, which the collector's headroom triples.

**Fix.** Below the default setting the cache is a sixth of it, and at least 4 MiB.

**Cost.** With a small setting, a full height may read some pages twice.

**Test.** `TestTheCacheOfPagesFollowsTheMemoryThatAStateMayTake` checks only the size of the cache, and not the process's memory.

**Still open.** The cache was only a part of the cause. The same case now takes 222 MiB in one run, where 96 are allowed. The rest was not profiled. What waits to be committed or saved does not follow the setting either.
`TestAnApplicationStaysWithinThreeTimesASmallSettingOfMemory` is expected to fail.
