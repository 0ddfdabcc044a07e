# An interrupted ABCI import was taken for that of a later height

**How it showed.** A copy that was killed while it restored, and then asked for a later height, came out one block number short, and dissented at its next write.

**Found by.** The review of b06c467, with a test of the ABCI adapter.

**Cause.** Collected chunks were matched by the root alone. A block of rejected transactions can leave the root as it was.

**Fix.** The plan names its height, and both must match. **Test:** `TestTheChunksOfAnEarlierHeightAreNotTakenForALaterOne`.

**Cost.** The plan's format has changed, and an import that moves to another height fetches its chunks again.
