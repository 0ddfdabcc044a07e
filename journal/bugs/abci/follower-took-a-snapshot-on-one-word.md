# A follower took an ABCI snapshot on one validator's word

**How it showed.** In a test of the package, a follower that one of four validators listed took that one's forged chunk for confirmed. Only the app hash is checked at the end, and that may not cover all of a state.

**Found by.** A model's reading of the documents, which stated it as a limit (K73).

**Cause.** A follower believed all the validators in its reach, however little power they had.

**Fix.** For such a chunk it needs over a third of the power.

**Cost.** A follower that fewer list can only replay an ABCI application. If they have pruned, that stays down until more list it.

**Test.** `TestAFollowerTakesNoUncheckedChunkOnTheWordOfItsOnlyValidator`.
