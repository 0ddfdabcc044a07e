# A damaged proof of equivocation accused another validator

**How it showed.** One flipped bit in the saved proof against validator 1 made a restarted node list another validator as caught. By reading, an index beyond the last validator would have made every call for its status panic.

**Found by.** The record does not say who found it; it was shown by flipping a bit of the saved proof.

**Cause.** The file is JSON, for people to read, and has no checksum. The offender's index was taken from it unchecked.

**Fix.** The index is taken from the file's name.

**Test.** `TestADamagedProofOfEquivocationAccusesNobodyElse`.

**Cost.** None. Damage can still change the height or round that the status shows, and a proof that no longer parses is forgotten. No decision rests on either.
