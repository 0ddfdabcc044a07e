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

## Rules 3

Rules 2 left three ways to the same wrong answer.

| Way | Under rules 3 |
|---|---|
| A prepared file lives three days, and the reference was free after half an hour even in an empty state. | Nothing is forgotten until such references take a sixteenth of the limit. Then the oldest on a path goes. |
| A transaction lives for heights. After a halt of half an hour, an ordinary one could meet a new invoice. | A reference also stays for over 10,000 heights, the largest window. |
| An invoice that was waived early was forgotten before a payment that expired with it. | It stays at least until it was to lapse. |

A simulation of the tree with 65,472 places and 400,000 references forgot none before 49,114 later ones, and half after 65,122. The default limit has eight times those places.

| Rejected | Why |
|---|---|
| Refuse a payment that was signed before the invoice was made | Nothing signed says when. `not_before` is zero by default, and otherwise lies ahead. `not_after` may be any time. |
| Refuse a prepared payment unless it names its invoice's time | It would refuse every prepared payment of a program that follows the earlier documents. |
| Do that only where a filter of forgotten references has a hit | Offers are free, so strangers could fill the filter, and have those payments refused for good. |
| Keep each seller's lowest and highest | Sellers are unbounded too, and random references would soon all lie between. |

**Cost.** Up to a sixteenth of the limit is never given back, which is 8 MiB and 1 MiB of overhead by default. A creation reads up to 14 pages more. Each of the three applications needs a motion.

## Still open

What remains is a prepared payment that outlives its unpaid object, whose creator uses the reference again after the application has forgotten it.

Offers lapse without end, and the state is bounded. So two histories with different sets of lapsed references lead to one state, and some reference r is in the first and not the second.
In both, the seller now issues r, and the same bytes arrive to pay it. In the first they were signed for the old invoice, and in the second for this one: a file may have any `not_after`, and names only the ID.
The application must answer both alike. It pays the wrong invoice in the first, or refuses a fresh reference or its payment in the second. The documents promise both of those, and since offers are free, anyone could bring such refusals about for good.
So a fix must refuse something that works today. One is left to try: the node tells the application a prepared payment's `not_after`, and later rules refuse one that outlives its object, unless it names that object's time. That breaks such files of existing programs, and was not built.
A payer has an exact remedy, which rules 2 did not keep: a `not_after` no later than the object's `lapses`.

**Tests.** `TestAPaymentForASettledInvoiceReachesNoNewOne`, `TestTheReferenceOfALapsedObjectStaysTaken`, `TestRetiredReferencesStopGrowing`, `TestRules1KeepTheResultsOfVersion2`.
For rules 3: `TestAVeryLatePaymentForALapsedInvoiceReachesNoNewOne`, `TestAReferenceOutlivesTheTransactionsThatAHaltKeptWaiting`, `TestUnpaidReferencesStopGrowing`, `TestRules2KeepTheResultsOfVersion3`.
`TestAPaymentThatOutlivesItsInvoiceReachesNoNewOneAfterAnyNumberOfOthers` shows the rest, and is expected to fail.
