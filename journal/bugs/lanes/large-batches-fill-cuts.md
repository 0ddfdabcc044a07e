# A few lanes with the largest batches kept the others out of every cut

**How it showed.** With 15 faulty validators of 100, 24 heights ordered 29,010 of the honest lanes' 302,400 transactions. At a capacity of 10,000, two real validators of seven did the same. Nobody was blamed.

**Found by.** The review of b06c467, with a test of the lanes and with real validators; the record does not say who found the gap in the first fix.

**Cause.** A cut takes batches in the order of the weight that their lane has got before them, so every lane's first batch came before any lane's second.
A faulty batch can weigh 400 times as much as an honest one, and a dozen fill a cut.

**Fix.** A lane starts the next cut at the weight that the last cuts took of it beyond an equal share. That debt is never more than the largest batch that made it.

That debt alone left a gap. A node counts only what came down the lane, since anyone can forge the rest. So an owner that sent each proposer other batches owed that proposer nothing, and nor did one that had been quiet.
A cut made from such lanes had 1 of 1,809 honest batches. Seven real validators did not show it: their clients' payments all settled.
The first half of a cut is now filled in the order of a lane's weight *with* the batch, which puts small batches first. The second half goes as before, so that an honest lane's large batch is not starved.

**Tests.** `TestLanesWithTheLargestBatchesDoNotKeepTheOthersOutOfACut`, `TestLargeBatchesForEachProposerAloneDoNotKeepTheOthersOutOfItsCut`, `TestTwoValidatorsOfSevenCannotKeepTheOthersOutOfTheCuts` and `TestALaneOfSmallBatchesOwesLittleForTheRoomThatItHasUsed`.

**Cost.** An integer for each lane, and a second sort for each cut. Lanes that owe nothing can still take half of a cut with large batches.

**Tried in vain.** At first the debt could reach the weight of the largest batch that is valid. A busy honest lane then ran up that much in cuts that had room to spare,
and by arithmetic would have been left out of 100 full ones at a low capacity.
