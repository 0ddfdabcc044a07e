# A paused validator made TypeScript's references stale

Found by a model-run test at 5083a1bd (clients-5).

About 30 of 600 payments with gaps between their references were rejected as `stale_reference`.

**Cause.** Any payment that ended gave its turn away, so any number could overtake a slow one.

**Fix.** None is sent that came 16 or more after the oldest unsettled one. So one slow payment now holds up its account's later references.

**Test.** `TestTypeScriptSealsAndQueuesOnlyAsAsked`.
