# After a recovery, a local key signs again in rounds that every validator has forgotten

**How it showed.** In a test, three validators of four voted nil through 17 rounds of a height while the fourth was down. The three lost their disks, and ran `recover-signer`.
They then prevoted a block in one of those rounds, so each key had signed two different prevotes at one position.

**Found by.** A tester of the operator's tools, with real processes, [at a halt height](remote-signer-rounds-ahead.md). The fix of that bug closed the case of the halt, and its author noted this one.

**Cause.** A recovery bars the rounds that the other validators show. That covers all in which the key may have signed only if every quorum has an honest member that remembers, so only while the forgetful, the gone and the faulty hold under two thirds.
The command warns of that before it asks for the validator's name.

**Why no fix is possible.** Take any rule of recovery, and a network that loses those disks in round 0. To go on, the keys must vote for a block in some round r.
Now take one that had voted nil through round r before the same loss. Its disks hold the same bytes, and the validator that was down gives the same answers, so the keys vote for a block in round r again.
A rule can thus avoid the second signature only by never going on, which is what the node does until its operator runs the command.

**What was rejected.**

- A larger margin, or a random one. Rounds have no limit, so a longer stall passes any margin, and every recovery would pay for it.
- A bar from the time since the last block. A round has no least duration, and it would make safety rest on a clock.
- To ask the followers. They hold certificates, and a round that decides nothing has none.

**What it can do.** Whoever has kept the old votes can show an honest key's equivocation. If a quorum had precommitted a block in those rounds, they can also show a certificate for another block than the chain goes on with.

**What helps.** A memory that is not lost with the disk. A remote signer refuses the rounds that it has used, and the recovery moves past them.

**Test.** `TestARecoveryDoesNotSignAgainInRoundsThatEveryValidatorHasForgotten` is expected to fail.
