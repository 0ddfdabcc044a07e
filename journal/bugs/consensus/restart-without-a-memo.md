# Two ways in which a plain restart found no memo, and halted the chain

**How it showed.** `TestReceiptsSurviveAPowerLossAtTheMomentThatTheyAreGiven` failed once in CI. Three of four were started again, and stayed in `starting` for four minutes.
The log that was kept is that of a bystander, which waited for a third voucher. That one had no [memo](../../decisions/rolled-back-disk.md), took its start for a reboot, and waited for the fourth.

**Cause 1: a neighbour erased it.** Each start erased every memo of the same user whose signer's directory could not be found. That included one on a disk that was unmounted for a moment, or in another container.
Three copies of the test side by side failed in just that way in 3 of 18 runs with one directory for memos, and in none of 30 with one each.
After the fix, four copies with one directory failed in none of 40.

**Cause 2: it was not yet written.** The first memo after a reboot or a wipe followed the first signature, but the status said `voting` up to a block interval earlier. This was found by reading, and staged in fake time.

**Fix.** A start erases only its own memo, and the oldest orphans beyond 1,024, which bounds them to 4 MB.
The memo is written as soon as the key is free to sign, and the status waits for that. The record may then be an old one that the chain has left behind, so such a memo names the height through which it says nothing.

**Tests.** `TestANoteOutlastsANeighboursStartWhileItsSubjectIsOutOfSight`, `TestAValidatorThatSaysThatItVotesSurvivesAKillBesideAnAbsentQuarter` and `TestAMemoFromBeforeTheFirstSignatureDoesNotSpeakForAnOlderDisk`. The test that failed is unchanged.

**A wrong guess.** That the wiped node had called itself ready while it still abstained.
