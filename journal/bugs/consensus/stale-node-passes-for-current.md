# A node passed off an ever older height as the newest

**How it showed.** A validator whose incoming links carried everything at half speed said `live` with a lag of 0, 88 heights behind. One that reached only a liar said `stalled`, and answered from height 1 with the chain at 81.
And over round trips of 2 s or more no lease could be renewed, so honest nodes refused every payment.

**Found by.** The review of b06c467, by its audit and by tests with real processes; the documents had already admitted the case of the liar.

**Cause.** Any new certificate extended the lease, however long it had been on its way, and so did the greeting. When none came, a third of the power could renew it, which one liar and the node itself are.

**Fix.** The lease is made only of answers to the node's own questions, from a quorum. Each counts from when it was asked for, and only once the node knows of the height that it names.
Questions overlap on a slow link, so a lease of 5 s holds without a gap up to round trips of 4.5 s. The term does not grow with the round trip, since whoever delays the link would then choose it.
A follower counts a quorum too. If it has links to fewer, it needs both one validator's word and a header that is young by its clock, so that neither a liar nor a wrong clock is enough.
The monotonic clock stands still while a machine is suspended, which left it up to 5 s of its lease on waking. So the lease ends by the wall clock too (`TestALeaseDoesNotOutlastASuspension`).
A clock that is set forward by seconds then costs about a second of refusals.

**Tests.** `TestAValidatorBehindAnEverSlowerLinkDoesNotPassForCurrent`, `TestOneLiarCannotKeepACutOffValidatorCurrent` and `TestAPaymentSettlesOverSlowLinks` use real processes. In fake time there are
`TestALiarKeepsNobodyCurrent`, `TestOldCertificatesKeepNobodyCurrent`, `TestAnAnswerIsAsOldAsItsQuestion` and `TestAFollowerOfOneValidatorNeedsItsWordAndAYoungMegablock`.

Two tests stated the old rule. `TestNobodyIsAskedWhileHeightsCommit` became `TestEachValidatorIsAskedOnceASecondAndNobodyLapses`. `TestAStallLeavesCurrentThoseWithoutWhomNothingCommits` became `TestAStallLeavesCurrentOnlyThoseWhoHearAQuorum`.
`TestOperatorsRecoverAChainThatLostAThirdOfItsRecords` now wants the whole validators to show the stall and to admit nothing, where it wanted the phase `stalled`.
`TestTheOperatorsHandbook` chooses its halt height while half of the validators are down, and now takes it from a status, not from the newest roots.

**Cost.** While no quorum is connected, as in an even split, no node answers for the newest state or admits anything. Its phase is then `starting`, and it still shows the stall and the votes.
A follower of less than a quorum refuses in every stall. Each node makes one small call a second to each validator.

**No rule avoids that cost.** Take a validator that reaches one other of four, which says that nothing has committed since height h. In one history the other two have been killed, and h is the newest.
In another they run, out of its reach, and go on committing with the one that it hears, which lies. The validator receives the same messages in both, and a refused connection proves nothing, since whoever cuts a link can refuse it too.
To answer from h as the newest is right in the first and wrong in the second, for as long as the cut lasts. So a node cannot both refuse beside a liar and answer, or call itself `stalled` and current, with half of the validators dead.
A check that demands both fails on one of them, whatever the node does. We refuse, since a fault may cost time and never a right answer.
`TestHalfOfTheValidatorsStayCurrentWhileTheRestAreDead` is the first history, and is expected to fail.
