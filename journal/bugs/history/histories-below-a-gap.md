# An archive with a gap called every history below it pruned

**Found by.** A model-run test of storage at 5083a1bd (storage-4), and one of its leads.

**How it showed.** It served the receipts of ten earlier payments, but `GetHistory` from their height was `PRUNED`, and `reference` found nothing.

**Cause.** The index took the top of the newest gap for the oldest height. And heights whose results were in doubt counted as a gap for good, if no peer listed them.

**Fix.** The index covers every stretch. A page ends at a gap, and the next is `PRUNED` with the height at which history resumes. The search for a reference goes on below. The backfill checks doubted heights against its own disk.

**Not changed.** A call without a cursor still covers only the newest stretch, and says so in `oldest_height`. To pass over a gap would let a statement leave entries out unnoticed.

**Cost.** While results are missing that no peer lists, up to 256 heights a second are looked at again.

**Tests.** `TestAHistoryBelowAGapIsServedAndNoPagePassesOverTheGap` and `TestResultsThatWereGivenUpCountAgainOnceTheCopyHasMadeThem`.
