# A disagreement beside an absent validator raised no alarm

**How it showed.** With one validator of four down and one copy wrong, the chain halted, or the application froze while 927 heights committed. No node said why, or saved evidence.

**Found by.** The review of b06c467, with a test of execution.

**Cause.** A dispute is shown only when no result could reach a quorum even with everyone who has not reported, and that counts validators which are down.

**Fix.** A weaker alarm, the split: the reports on a step that this node has run differ, none has a quorum, and nothing has settled in the application for five seconds. It saves the evidence, and shows in the status, the page, a gauge and `MegablockSplit`.
No vote depends on it. The demand that nothing settles keeps one liar from raising it on a busy application.

**Tests.** `TestADisagreementBesideAnAbsentValidatorRaisesTheAlarm`, `TestASplitIsShownWithItsEvidenceAndStopsNothing`, `TestALiarBesideABusyApplicationShowsNoSplit`.

**Cost.** One liar can raise a false split, beside an outage. At first it could also [in its own turn](false-split.md). The API has a new kind of disagreement.

**Tried in vain.** Leaving validators that are not connected out of a dispute's count. A liar beside a partition then made a false dispute, which stops votes, in 6 seeds of 400.
