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

**Cost.** About 30 bytes for each retired reference, so 30 MB where 600 objects lapse a second. `TestStateStopsGrowing` counts keys and so still passes, and is now `TestLapsedObjectsKeepNoKeysOfTheirOwn`.
A creation reads one page more for each doubling of those.

## Rules 3

Rules 2 left three ways to the same wrong answer: a prepared file lives for days, a transaction outlasts a halt of half an hour, and an invoice that was waived early was forgotten before it was to lapse.

**The first attempt** remembered unpaid references until they took a sixteenth of the limit, and then forgot the oldest. It was never released. After some 300,000 others, a prepared payment still reached a new invoice.

**Something has to be refused.** Offers lapse without end, and the state is bounded. So two histories with different sets of lapsed references lead to one state, and some reference r is in the first and not the second.
In both, the seller now issues r, and the same bytes arrive to pay it. The application must answer both alike: it pays the wrong invoice in the first, or refuses a fresh reference or its payment in the second.

**Fix.** Nothing is forgotten. What gets refused is a new object in a full state, as `full`, which the documents have always allowed and a motion mends. No file or program breaks.
That gives strangers nothing new, since an offer may already last for ever and takes thirty times the room. And paid objects were always remembered for good, so a real business's state grows less than under rules 2.

| Rejected | Why |
|---|---|
| Refuse a payment that was signed before the invoice was made | Nothing signed says when. `not_before` is zero by default, and otherwise lies ahead. |
| Refuse a prepared payment whose `not_after` is beyond its object's end | It mends nothing: the old file may well expire before the new invoice does. |
| Refuse a prepared payment unless it names its invoice's time | It would refuse every prepared payment of a program that follows the earlier documents. |
| Do that only where a filter of forgotten references has a hit | Offers are free, so strangers could fill the filter, and have those payments refused for good. |
| Keep each seller's lowest and highest | Sellers are unbounded too, and random references would soon all lie between. |

**Cost.** The state of these three no longer stops growing. 30,000 references took 276,422 bytes, or 9.2 each, so some 14 million fill the default limit. Where 600 offers lapse a second, that is under seven hours, and `max_growth` must be raised by 20 MB for each further hour.
A creation reads one page more for each doubling. Each of the three applications needs a motion. What rules 2 have forgotten before it stays forgotten.

**Tests.** `TestAPaymentForASettledInvoiceReachesNoNewOne`, `TestTheReferenceOfALapsedObjectStaysTaken`, `TestRetiredReferencesStopGrowing`, `TestRules1KeepTheResultsOfVersion2`.
For rules 3: `TestAPaymentThatOutlivesItsInvoiceReachesNoNewOneAfterAnyNumberOfOthers`, which was marked as failing, `TestAVeryLatePaymentForALapsedInvoiceReachesNoNewOne`, `TestAReferenceOutlivesTheTransactionsThatAHaltKeptWaiting`, `TestAReferenceThatIsGoneTakesAtMostTwelveBytes`, `TestRules2KeepTheResultsOfVersion3`.
