# An ordinary upgrade with `committed_reads` raises a false dispute

**How it showed.** Two of four validators were upgraded while the others still stood at the halt height. Nodes raised a dispute or a split, wrote evidence, and told their operators to mend the application. It cleared once all were upgraded.

**Found by.** A tester of the fixes for upgrades, with real processes.

**Cause.** With `committed_reads` the new release [runs the backlog's last block again](backlog-across-an-upgrade.md), by its own rules. The earlier program goes on reporting its own result for that block.

**Tried in vain.** The node withdrew its reports once the earlier program had committed the halt height. That ended the false alarm, but a tester of the fix, with real processes, showed that it also hid a true dispute about the backlog
until after the upgrade, when a replay can no longer mend it and the application settles nothing. That is worse than an alarm which clears by itself, so it was undone.
To withhold only the last segment's report would hide a true dispute there, since the node does not know which applications run it again.

**It is open.** `TestTheEarlierProgramsReportsRaiseNoAlarmAfterTheHaltHeight` is expected to fail.
