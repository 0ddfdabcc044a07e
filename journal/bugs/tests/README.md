# Bugs: tests

<!-- Generated by journal/index. -->

- [archive-order](archive-order.md): Two releases of one commit had different archives
- [chance-and-silent-skips](chance-and-silent-skips.md): Tests that could fail by chance, or pass without running
- [checker-knew-no-full-table](checker-knew-no-full-table.md): The checker of `trial` was wrong in two ways, and a marked test could show no fix
- [index-not-yet-built](index-not-yet-built.md): A test asked for a history before its node had an index
- [liar-asked-beside-a-late-peer](liar-asked-beside-a-late-peer.md): A test of whom to ask depended on the machine's speed
- [note-of-a-reused-inode](note-of-a-reused-inode.md): A test's file was written again by chance
- [operator-asked-a-restarted-node](operator-asked-a-restarted-node.md): The simulation's operator asked a node whose engine was not open
- [pooled-channel-of-a-bubble](pooled-channel-of-a-bubble.md): A test in fake time could crash a later test of its package
- [replay-needed-only-two-peers](replay-needed-only-two-peers.md): A test demanded that a replay ask a peer which it did not need
- [slow-seed-taken-to-spin](slow-seed-taken-to-spin.md): A slow seed of the simulation was taken to spin when it shared the machine with the tests
- [stopped-nodes-port-went-to-another-test](stopped-nodes-port-went-to-another-test.md): A stopped node's port went to another test
- [trial-disk-came-back-dead](trial-disk-came-back-dead.md): After a staged power loss, trial could mount the dead file system again
