# An equivocation by a validator's next key was not reported

**How it showed.** A validator signed twice, got new keys, and did so again. Only the metric showed the second offence.

**Found by.** A model-run test at 5083a1bd (leads-11).

**Cause.** One proof was kept for each slot.

**Fix.** One is kept for each key.

**Cost.** A file for each key that is caught.

**Tests.** `TestAnEquivocationByAValidatorsNextKeyIsKeptToo`.
