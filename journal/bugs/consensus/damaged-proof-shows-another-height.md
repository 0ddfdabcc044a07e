# A damaged proof of an equivocation showed another height

**How it showed.** A changed digit in the proof's file went into the status.

**Found by.** An earlier review, listed at 5083a1bd (K104).

**Cause.** The file has no checksum.

**Fix.** The position is read from a signed message that verifies. A file that is no longer JSON is still forgotten.

**Cost.** None.

**Tests.** `TestADamagedProofOfEquivocationShowsNoOtherHeight`.
