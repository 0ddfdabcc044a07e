# A full state stayed full after its records had expired

**How it showed.** A state reached [its limit](state-without-a-bound.md), and a quarter of its records then expired. Every new name, deal, lot or invoice was still rejected as `full`. It takes no attacker, only a burst beside some long terms.

**Found by.** The record does not say who found it, or how.

**Cause.** Only a creation moved the queue that finds expired records, by two keys. If both were live the creation added a record, was rejected, and was undone, so the next met the same two, for as long as those lived.

**Fix.** `names`, `escrow`, `auction` and `invoices` have a method `tidy`, which anyone may call. It moves the queue as a creation does, and adds no record.

**Test.** `TestAFullStateGetsBackTheRoomOfItsExpiredRecords`. `TestTheModelAgreesWithTheApplications` finds the method in the document. That changed what its seeds draw, and no deal was collected by chance any more, so its opening now pays one out.

**Cost.** Somebody has to send it, once for every two keys that stand before the expired ones. A rejected leg may leave no trace, so the creation cannot do it. No other result has changed.
