# A validator whose disk was rolled back signed twice before its witness had answered

**How it showed.** A validator was restored from an image of its disk, beside a laggard and a second such validator. The one honest witness of its later votes came up half a second late. The three decided an old height anew, and the chain forked.
Once signatures waited for the witness, the three still vouched for their old tip, and the laggard took that for the newest.

**Found by.** The review of b06c467, with a test of consensus; the record does not say who found the later faults.

**Cause.** The key signed, and the validator vouched, as soon as any quorum had vouched, itself included.

**Fix.** After a start a validator neither signs nor vouches until every other validator has answered, or the chain is over two heights past what a quorum of others has vouched for, or 15 s have passed since a quorum answered. The pacer waits with it.
That is what a first answer takes at the promised 1.5 s each way: a round trip each for TCP, TLS, the proof of life and the ask, and the pauses between them. A record that is known to be lost waits for no witness.
The wait counts answers, which a validator gives at once, and not vouchers. So validators that start together do not wait for each other's wait.
That alone was a weaker guard: a wiped validator answers too, so the wait could run out behind a partition, and the key then signed twice as soon as a laggard was back, a moment before its witness.
So a key signs only 15 s after a quorum that has since vouched first answered, and counts itself toward the newest height no sooner (`TestARestoredDiskWaitsForItsWitnessAgainWhenAPartitionHeals`).
Only time in which the process runs counts, or a pause would end the wait with the witness's answer unread (`TestAPauseDoesNotUseUpTheWaitForWitnesses`).

**Tests.** `TestARestoredDiskWaitsForAWitnessThatIsAMomentLate`, `TestARestoredDiskDoesNotVouchForItsOldTipWhileItWaitsForAWitness` and `TestValidatorsThatStartTogetherWaitForWitnessesSideBySide`.
The engine's tests in real time wait 3 s in place of 15. Eight of eleven seeds of the simulation do not wait, since the wait would outlast their storms.
`TestAMissedTurnCostsLittleWhileSmallValidatorsAreDown` now begins its five barren seconds after the wait. They had fallen within it, and the turns were missed by accident.

**Cost.** If a validator is down and a quorum needs one that restarts, the chain stands still for 15 s more, and nobody answers for the newest state meanwhile. So does a new network that starts without one of its validators.
When all start together, a second greeting fetches the vouchers, which is one more round trip.

**The slowest start holds up all, which is still open.** In `workloads/audit/flicker.json` two validators on disks that stall for 300 ms took 8.5 s to start, and lost power every 10 s. The other five restart every 5 s, and waited for them:
nothing committed for some 20 s, and one run missed the limit of 15 s between receipts. A start opened the batch log, history, the applications and the engine one after the other. The last two now open beside the first two,
and such starts took 3.6 to 8 s (`TestTheEngineOpensWhileHistoryWaitsForTheDisk`). That is not enough. On a crowded machine the gap was 8.3 s in a run of that phase alone, and 21.5 s in a whole run, where one start took 8 s.
The engine is open after 2 to 4 s, and the rest is history's. [Two further attempts](witness-missed-during-a-start.md#what-is-still-open) did not end it.
At first the applications also started before the check of an archive's mark, so one changed line of configuration let them prune before the node refused to start.
That check now comes before them (`TestAnArchiveThatIsRefusedItsStartRunsNoApplication`).

**Tried in vain.** A wait of 3 s is less than a link within the promise takes to come up. A key that waited while the pacer did not lost its first turn.

## What no fix can reach

The first two of these were [mended later](../../decisions/rolled-back-disk.md), by dropping two assumptions of this argument.

**A witness that stays out of reach.** After a power loss in which the witness has died, the validator has the same bytes and hears the same messages, and must vote in the end.
Only a counter outside the image closes that, such as a remote signer on another machine. `TestARestoredDiskDoesNotSignTwiceWhileItsWitnessIsOutOfReach` is expected to fail.

**A quorum that keeps restarting while another validator is down** never votes: `TestAQuorumThatKeepsRestartingCommitsWhileAnotherValidatorIsDown` is expected to fail. No credit can be carried over a restart.
Nor does anything commit while validators restart in turn, each the moment that the last is started, though a quorum runs throughout: `TestTheChainGoesOnWhileValidatorsRestartInTurn` is expected to fail too.
[On a sound disk, a second between the two is as a rule enough](witness-missed-during-a-start.md).

- A note that the wait was over is in the image too. Dating it does not help: between a power loss and the next start there is time to have signed and been rolled back.
- Adding up the waits of several runs is no wait. Each restart breaks the links, so a witness that needs 13 s is never heard in runs of 5 s. `TestARestoredDiskThatKeepsRestartingStillWaitsForItsWitness` is that case, and looks the same from within.

**A machine that is resumed from a snapshot of its memory** does not greet at all, and looks like one that was paused. Greeting again after a gap would not close that. Its clocks go on from the snapshot until something sets them,
and its connections look alive until a peer resets them. A timeout that falls due before either signs the second vote, and repair passes that on later.
Once it is connected, a newer certificate takes it off the old height, and any later signature of its own that it is shown costs it the record.
