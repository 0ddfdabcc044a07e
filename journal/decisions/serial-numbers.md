# Serial numbers for deals, lots and invoices

**The problem.** Escrow, auction and invoices had two faults with one cause. Their rules 3 kept a fingerprint of every reference that was ever used, so that [a late payment reached no later object](../bugs/kit/payment-reached-a-new-invoice.md).
That filled the default state in under seven hours at 600 lapsed offers a second, for good. And it was dear: with 6% of the singles they took 40% of the applications' CPU.
Each creation read a path of 1 KiB pages in the tree of fingerprints, each deletion rewrote one, and the queue that finds lapsed objects wrote and deleted a record for every ID that passed through it.

**Something has to change in the calls.** A bounded state cannot know every reference, so either a creation or a payment has to say more.

| Option | Mends the cost | Mends the filling | What users change |
|---|---|---|---|
| Fingerprints in a table with linear hashing, and the queue in pages. A prototype gained 1.0 µs a transaction in `BenchmarkFlood`, and 2.1 in a network. | Mostly | No | Nothing |
| The reference is a deadline, and the record stays until then | Partly: records stay for a transaction's life, which is six times the usual offer's | Yes | Creators give up their own numbers, and need a clock. After a halt their creations are rejected. |
| The highest reference of each creator | Yes | No: that is a record of 170 bytes for each creator, for good | References must rise |
| A filter of fixed size, and serial numbers only where it has a hit | No: each deletion still writes a page | Yes | Nothing at first. Programs would begin to fail at a time that nobody chose. |
| **A serial number, which every later call names** | Yes | Yes | One more argument |

We chose serial numbers. The number is the last argument, and zero may be left out, so calls on the objects of the genesis and of earlier rules are written as before.
A bundle that creates an object and pays into it feeds the number from leg to leg. We considered letting the creator, or a call of the same height, leave it out. Either lets a late call through again.

The height of the creation would have needed no counter, but an invoice can be issued, waived and issued again within one height.

**The queue.** IDs now lie sixteen to a page, and a page is written once for each leg. An earlier draft had `tidy` take two IDs as before. In a full state that can add a page without deleting one, and is then rejected, so it now takes the rest of the first page.
Keeping each object's time in its entry would spare a third of the reads, but an entry would then outlast an invoice that was settled early.

**The gain,** by itself: the applications take 8.8 µs a transaction where they took 9.9, as medians of [three runs](flat-calls.md#what-each-step-gains). Those runs are short, and the old tree of fingerprints got dearer as it grew.

**What stays.** A deal or a lot that has been paid into is kept, as before: it is the record of how it ended, and it cost money to make.

**Old states.** Creations drain the old queue into the new one. `tidy` deletes the pages of fingerprints, so a state that they have filled gets all its room back.

**Tests.** `TestNoLateCallReachesALaterObject`, `TestLapsedObjectsNeverFillAState`, `TestTidyGivesBackTheRoomOfEarlierRules`, `TestRules3KeepTheResultsOfVersion4`. `TestTheModelAgreesWithTheApplications` now passes through rules 2, 3 and 4 on one state.
