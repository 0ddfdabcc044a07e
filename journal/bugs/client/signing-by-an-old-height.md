# A client could sign for heights that were pruned, and never learn the fate

**How it showed.** One liar showed a new client a true certificate of a pruned height. The payment then expired at a height that no honest node kept, so none could sign that it had lapsed, and it stayed in doubt for good.
A client that had been cut off or asleep for longer than the retention needed no liar for that.

**Found by.** The review of b06c467, with a liar in a test of the client, and the case without one by reading.

**Cause.** `Submit` took its height from the first node that answered, and only if it had none at all.

**Fix.** `Sync` hears more than a third of the power, and `Submit` syncs unless that has happened within half a window by the wall clock. If the endpoints hold two thirds of the power or less, the user has chosen whom to trust, and it settles for those that answer within 3 s.

**Tried first.** Giving up on the other validators after 3 s in every case. A liar then only needed them to be slow.

**Tests.** `TestAnOldCertificateCannotLeaveAPaymentInDoubtForGood`, `TestOneValidatorsHeightIsNeverSignedBy` and `TestAClientThatWasCutOffLearnsTheHeightBeforeItSigns`.

**Cost.** A few round trips every half window, which is 30 s by default, and 3 s if the endpoints have too little power and one is down. A client of all validators that reaches only a third of the power sends nothing, until it is given just those as its endpoints.
