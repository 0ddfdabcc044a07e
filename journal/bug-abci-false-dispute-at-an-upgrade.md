# An ordinary upgrade with `committed_reads` raised a false dispute

**How it showed.** Two of four validators were upgraded while the others still stood at the halt height. Nodes raised a dispute or a split, wrote evidence, and told their operators to mend the application. It cleared once all were upgraded.

**Found by.** A tester of the fixes for upgrades, with real processes.

**Cause.** With `committed_reads` the new release [runs the backlog's last block again](bug-backlog-across-an-upgrade.md), by its own rules. The earlier program went on reporting its own result for that block.

**Fix.** Once the earlier program of a `singles_only` application has committed the halt height, its node withdraws its reports and sends no more. That height is decided, and the later ones are not this program's.

**Cost.** A true disagreement about the backlog is not shown while the nodes stand at the halt height, but only after the upgrade.

**Test.** `TestTheEarlierProgramsReportsRaiseNoAlarmAfterTheHaltHeight`.
