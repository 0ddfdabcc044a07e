# A node that fetched the heights from before format 4 again could never prove them

**Found by.** A model that tested the operator's tools at 4d36357a (ops-2).

**How it showed.** A follower indexed those heights, pruned them, and then became an archive. It fetched all of them, and `GetHeightProof` stayed `HEIGHT_NOT_REACHED`.

**Cause.** Pruning deleted the entries with their heights, and left the place that the indexing had saved. A backfill writes no entry for such a height.

**Fix.** A backfill that adds a height below that place clears it, in the same write. The indexing also begins anew if the first height is there without its entry, which frees the nodes that are stuck already.
That check alone would miss a hole in the middle, and the clearing alone would miss those nodes.

**Cost.** The heights are indexed a second time, in the background.

**Test.** `TestEarlierHeightsThatAreFetchedAgainGetTheirEntriesAgain`.
