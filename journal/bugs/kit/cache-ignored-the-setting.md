# Lowering `state_memory_mib` made an application take more memory

**Found by** a model-run test of resources under stress at 5083a1bd (stress-7).

**How it showed.** With 32 MiB for a state of 87, the application held 346 MiB. With the default it held 199.

**Cause.** The cache of pages had at least 64 MiB, which the collector's headroom triples.

**Fix.** Below the default setting the cache is a sixth of it, and at least 4 MiB.

**Cost.** With a small setting, a full height may read some pages twice.

**Test.** `TestTheCacheOfPagesFollowsTheMemoryThatAStateMayTake` checks only the size of the cache, and not the process's memory.

**The rest of the cause.** The same case still took 222 MiB, where 96 are allowed. Three more things ignored the setting.

| Change | The same case, one run each |
|---|---|
| The last 64 heights stay in memory only while their changes take a quarter of the setting, and a save starts at a sixth of it and not at 64 MiB | 116 MiB; the two were not measured apart |
| And below 128 MiB, the collector's headroom is 50% and not 200% | 94 MiB |

The log answers for the heights that memory has let go, which is slower: `TestPastHeightsLeaveTheMemoryToTheLogWhenItIsShort`.

**Still open.** One height's writes must fit in memory, whatever the setting. So with 1 MiB, `TestAnApplicationStaysWithinThreeTimesASmallSettingOfMemory` is expected to fail.
