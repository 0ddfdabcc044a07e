# A validator whose disk was rolled back signed twice before its witness had answered

**How it showed.** A validator was restored from an image of its disk, beside a laggard and a second such validator. The one honest witness of its later votes came up half a second late. The three decided an old height anew, and the chain forked.

**Cause.** The key signed as soon as any quorum had vouched, itself included.

**Fix.** After a start the key, and the pacer with it, waits until every other validator has answered, or the chain is over two heights past what a quorum of others has shown, or 15 s have passed since the greeting.
That is what a first answer takes at the promised 1.5 s each way: a round trip each for TCP, TLS, the proof of life and the ask, and the pauses between them. A record that is known to be lost waits for no witness.

**Test.** `TestARestoredDiskWaitsForAWitnessThatIsAMomentLate`. The engine's tests in real time wait 3 s in place of 15. Eight of eleven seeds of the simulation do not wait, since the wait would outlast their storms.

**Cost.** If a validator is down and a quorum needs one that restarts, the chain stands still for 15 s more. So does a new network that starts without one of its validators.
The wait begins anew at each start, so a quorum that restarts more often than that never votes while another validator is down. `workloads/audit/flicker.json` thus had a gap of 15.3 s against its limit of 15, in its one run.
That is open, and no cure has been tried: `TestAQuorumThatKeepsRestartingCommitsWhileAnotherValidatorIsDown`. The fork that the wait prevents is worse.

**Tried in vain.** A wait of 3 s is less than a link within the promise takes to come up. A key that waited while the pacer did not lost its first turn.

**Still open.** A witness that stays out of reach cannot be covered by the node. After a power loss in which the witness has died, the validator has the same bytes and hears the same messages, and must vote in the end.
Only its signatures wait: meanwhile it vouches for its old tip, so a quorum of such validators, laggards and liars takes that tip for the newest until a witness answers.
Only a counter outside the image closes that, such as a remote signer on another machine. A machine that is resumed from a snapshot of its memory does not greet at all, and looks like one that was paused.
`TestARestoredDiskDoesNotSignTwiceWhileItsWitnessIsOutOfReach` and `TestARestoredDiskDoesNotVouchForItsOldTipWhileItWaitsForAWitness` are expected to fail.
