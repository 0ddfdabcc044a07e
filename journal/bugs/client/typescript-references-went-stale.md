# A paused validator made TypeScript's references stale

Found by a model-run test at 5083a1bd (clients-5).

About 30 of 600 payments with gaps between their references were rejected as `stale_reference`.

**Cause.** Any payment that ended gave its turn away, so any number could overtake a slow one.

**Fix.** None is sent that came 16 or more after the oldest unsettled one. So one slow payment now holds up its account's later references.

**Test.** `TestTypeScriptSealsAndQueuesOnlyAsAsked`.

## What remains

A model-run test read this after 720fe602, and `TestTypeScriptKeepsTheTurnOfAReferenceThatMayStillSettle` shows it. A `submit` that ends as `Unsettled` gives its turn away, although its transaction may still be ordered.
If later references then leave 16 gaps, it is rejected as `stale_reference`. That receipt is true, and nothing is paid twice. By reading, Go's `SubmitAll` also begins its next wave after a submission that gave up.

No fix was built. The turn would have to last until the signing is ordered or has lapsed, with those that wait asking for its fate.
A node's refusal is `Unsettled` too, so one unfunded payment would then hold up its account for half a window.
