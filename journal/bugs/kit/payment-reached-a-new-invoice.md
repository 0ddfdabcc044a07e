# A payment that was under way reached a new invoice

**Found by** a reading of the applications. It was on the list of known bugs at 5083a1bd (K74).

**How it showed.** Alice paid Bob's invoice 7, the seller collected, and issued Erin an invoice 7. Bob's own payment then paid Erin's. A bid for a lapsed lot and a verdict on a lapsed deal could go astray likewise.

**Cause.** An ID came free when its object was deleted.

**Fix.** From [rules 2](../../decisions/kit-rules.md) on, the reference of an object that is gone stays taken: for ever if it was paid into, and otherwise for half an hour.

| Rejected | Why |
|---|---|
| Keep every one for ever | Built first. `TestStateStopsGrowing` failed: lapsed offers filled the state. No bounded state can tell all numbers that were ever used from all others. |
| Keep every one only for a time | A payment that was signed offline has no bound on its life. |
| References must rise | Sellers use their own numbers, or random ones. |
| The payment names the buyer | Every caller would change, and one buyer's two invoices could still be confused. |
| Leave the record | Lapsed objects would never give their room back. |

**Cost.** About 30 bytes for each retired reference, so 30 MB where 600 objects lapse a second. A creation reads one page more for each doubling of those.

**Still open.** A payment that was signed offline can outlive that half hour: `TestAVeryLatePaymentForALapsedInvoiceReachesNoNewOne` is expected to fail.

**Tests.** `TestAPaymentForASettledInvoiceReachesNoNewOne`, `TestTheReferenceOfALapsedObjectStaysTaken`, `TestRetiredReferencesStopGrowing`, `TestRules1KeepTheResultsOfVersion2`.
