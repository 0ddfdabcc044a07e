# A payment that was under way reached a new invoice

**Found by** a reading of the applications. It was on the list of known bugs at 5083a1bd (K74).

**How it showed.** Alice paid Bob's invoice 7, the seller collected, and issued Erin an invoice 7. Bob's own payment then paid Erin's. A bid for a lapsed lot and a verdict on a lapsed deal could go astray likewise.

**Cause.** An ID came free when its object was deleted.

**Fix.** From [rules 2](../../decisions/kit-rules.md) on, the reference of an object that is gone stays taken.

| Rejected | Why |
|---|---|
| Keep it taken for a time | A payment that was signed offline has no bound on its life. |
| References must rise | Sellers use their own numbers, or random ones. |
| The payment names the buyer | Every caller would change, and one buyer's two invoices could still be confused. |
| Leave the record | Lapsed objects would never give their room back. |

**Cost.** About 200 bytes for a creator's first retired reference, and 20 to 40 for each further one. A creation reads one page more for each doubling of those.

**Tests.** `TestAPaymentForASettledInvoiceReachesNoNewOne`, `TestTheReferenceOfALapsedObjectStaysTaken`, `TestRules1KeepTheResultsOfVersion2`.
