# Payments with references ended in limbo

**Found by** a model-run trial as a new user, at ee4f8228.

**How it showed.** One account called Go's `Submit` 2,000 times a second with rising references, and a validator paused for 2 s. Of 12,000 payments, 101 became `stale_reference` without having paid.
`reference` then said both that no application had run the number and that the payer must not take another. The changelog's advice to cut a hashed number to 63 bits made 53 of 100 payments stale.

**Causes.** A row keeps 16 ranges, and a reference goes stale once more than that lie above it.

- `Submit` did not look at the ranges at all. `SubmitAll` and TypeScript did, and forgot a reference as soon as their caller gave up on it.
- No answer could tell a forgotten number that had never paid from one whose transaction still waits for a hung application, so the command had to stay undecided.

**Fix.** Both clients keep a line for each account. A reference is sent only while the oldest unsettled one is fewer than 16 places before it. One that was given up keeps its place until it has a receipt or has expired, and a retry shares that place, or it would wait for itself.
`GetAccount` says whether anything with a forgotten reference still waits. If over a third of the power says no, and their histories lack it from some height on, the client returns that height. From height 1 it is a final "not paid".

**A first fix that was wrong.** It limited the number of references under way to 15. That passes the finder's script, whose numbers have no gaps, since the settled ones then join into one range.
With numbers such as 3, 5, 7 each settled one leaves a range behind, so any number of them can overtake a slow one, 14 at a time. The limit must count places, as TypeScript's already did.

**Cost.** An account without a grant pays about 120 references a second through `Submit`, as it did through `SubmitAll`. After a call is given up with its transaction lost, the account's line can stand for half a window.

**Tests.** `TestFewerReferencesOvertakeOneThatWasGivenUpThanAnAccountHasRanges`, `TestTypeScriptKeepsTheTurnOfAReferenceThatMayStillSettle`, `TestAForgottenReferenceIsUnpaidOnlyOnceNothingWithItWaits`, `TestOneNodeCannotHaveAReferenceCalledUnpaid` and `TestThePayerOfAStaleReferenceIsToldHowToPay`.
