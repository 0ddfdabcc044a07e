# One faulty proposer could stage a split, to raise an alarm, keep bundles out or fill a disk

**How it showed.** A proposer tells one validator alone of a batch, so that only that one runs the step, and then reports another result. No quorum ever reports on it. If the application settles nothing else for five seconds,
that validator shows a [split](split-without-an-alarm.md), with every honest validator up. Under `quarantine` it then left the application's bundles out of its proposals for 30 seconds each time.
With or without quarantine it saved the step as evidence, in a new file each time, of a size that the liar chose.

**Found by.** The record does not say who found it; it was staged in tests that play consensus by hand.

**Cause.** The split was new, and was thought to need an outage beside the liar.

**Fix.** Silence counts only from a validator that is disconnected, dissents, or says that it is overdue at that height. Or else the step must be known to have been shown to all: it is ordered, or this node has proposed it.
So while the honest validators are up and their copies answer, liars raise nothing. Beside an outage a liar still cannot be told from a copy that is wrong, so two more guards remain.
Under quarantine a split counts only once a round of the height has failed, which an honest proposer's round does not for a false one. The evidence of a split has one file for each application, which the next replaces.

**Tests.** `TestOneLiarRaisesNoSplitAlarm`, `TestASplitIsShownBesideAValidatorThatKeepsSilent`, and beside a validator that is out of reach `TestAFalseSplitKeepsNoBundleOutUnderQuarantine` and `TestFalseSplitsDoNotFillTheDiskWithEvidence`. They play consensus by hand, and give the liar its five seconds in one turn; a real network's would have to come from several.

**Cost.** During a true split on a bundle, every height of a quarantined chain loses its first round, until that bundle expires. Beside a validator that is connected and merely silent, a node shows a true split on unordered work only after its own turn to propose.

**Still open.** Beside an outage the alarm can still be false: `TestOneLiarRaisesNoSplitAlarmBesideAnOutage` is expected to fail.
No fix is possible. Let one of four be down, and a second propose a step to the other two and report another result. Those two get the same messages whether it lies or its copy is wrong, and in the second case the alarm is promised after five seconds.
It was tried to wait until every validator that is up and well has reported. That silenced the alarm when the liar showed its step to one, which was all that the test asked, but not when it showed it to both. The test now tries both.

**It also hid the evidence of a dispute.** An application has one alarm at a time. So if a dispute began while a split was shown, the log said nothing of it, and `status` named the split's evidence, which may be of another step.
An ABCI application needs the right file to leave a dispute. A dispute now takes the place of a split's alarm: `TestAFalseSplitDoesNotHideTheEvidenceOfADispute`.
