# A compaction made history prune receipts that were within its retention

Seed 9621288 showed it at 081ff3f: "node0 has pruned height 198, though all up to 301 would take only 631513 bytes of 1490944".
The node had just outgrown its retention, and rightly pruned 26 heights. It looked again 18 ms later, and pruned 172 more.

**Found by.** A sweep of the simulation (seed 9621288).

**Cause.** Pruning went by all that Pebble has on the disk. The first pruning had cancelled a compaction, so beside 1.06 MB of tables there lay
1.06 MB that awaited deletion, and 1.00 MB that the next compaction was writing. History seemed to take 3.6 MB instead of 1.5, and the excess was put down to the heights.
Any compaction near the bound could do so, and so could old tables that a reader still had open or a slow disk had yet to delete.
The loss is in proportion to the compaction, so it is the greater the smaller the retention. The simulation's check was right, and is unchanged.

**Fix.** Those transient tables no longer count against the retention (`lastingSize`). A backfill estimates its room by the same size, since it must end where pruning would cut.
The gauge `megablock_history_disk_bytes` and the guards against a full disk still count every byte.

**Test.** `TestACompactionPrunesNothing` holds a compaction at each of those three stages, in a history that just fits. Each fails without the fix.
`TestACompactionTakesNoRoomFromABackfill` does the like for a backfill.

**Cost.** While a compaction lasts, the disk holds its copies beyond the retention. It did before too, since pruning does not free them.
