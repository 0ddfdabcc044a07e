# A cancelled submission said that it could not settle

A model found pay-6 at 4d36357a. Under `errgroup.WithContext`, one payment failed with a refusal or a lapse. Its siblings were in flight and applied, but `MaySettle` was false of them, and a program paid 5 to 11 of them twice.

The client wrapped `context.Cause`, which was the sibling's error, and `MaySettle` searched that chain for a verdict. `SubmitSigned` had the Go form of pay-7: a failed check before sending gave a plain error, which means "nothing was sent", for bytes that may have applied.

The flight now stores an `Outlook` in the error at the two places where it has proof: a lapse, and bytes that the client's own check finds invalid. The steps before the first sending store `NotSent`. The zero value is `MaySettle`, and so is any error that has none, or joins several.
A context's cause is kept only as text, in reads too, so that no sibling's `PRUNED` or `ErrLapsed` passes for this call's.

Making every error a `SubmitError` was rejected, since programs that follow the documents take that type to mean "sent". A signer that fails at a second signing could be called `NeverSettles`, but the command would then have said "never" of ABCI bytes that others can send again.

It costs nothing on the path of a receipt. A program can no longer find its own cause with `errors.Is`, and asks `context.Cause`.

Tests: `TestNoPaymentSettlesAfterItsErrorHasRuledThatOut`, `TestStoredBytesAreNeverCalledUnsent` and `TestOnlyProofRulesOutASettlement`.
