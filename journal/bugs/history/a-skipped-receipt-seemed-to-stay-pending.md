# A wiped node seemed to call a receipt pending for good after its peers had pruned it

**Found by.** The simulation, in [one seed of 7,000](../../runs/seeds-after-the-fence.md) (K24).

**How it showed.** A wiped node had to fetch the results of a height, and its peers pruned that within a second. Half a second later it still called the transaction pending. Nobody saw what it said afterwards.

**Cause.** No fault was found. A model staged the same race, with peers that list the height and prune it while the request is on its way. The backfill gives the results up as soon as the peers have declined, and the transaction is then `pruned`.
Until then the word is dated at the height before the settlement, and so is late, and not false.

**Fix.** None was needed for that race. The seed itself was not run again, since later commits have changed what it plays.

**Test.** `TestASkippedReceiptThatPeersPruneJustThenIsCalledPruned`, which passes with the code as it was.
