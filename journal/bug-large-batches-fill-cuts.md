# A few lanes with the largest batches kept the others out of every cut

**How it showed.** With 15 faulty validators of 100, 24 heights ordered 29,010 of the honest lanes' 302,400 transactions. At a capacity of 10,000, two real validators of seven did the same. Nobody was blamed.

**Cause.** A cut takes batches in the order of the weight that their lane has got before them, so every lane's first batch came before any lane's second.
A faulty batch can weigh 400 times as much as an honest one, and a dozen fill a cut.

**Fix.** A lane starts the next cut at the weight that the last cuts took of it beyond an equal share. That debt is never more than the largest batch that made it.

**Tests.** `TestLanesWithTheLargestBatchesDoNotKeepTheOthersOutOfACut`, `TestTwoValidatorsOfSevenCannotKeepTheOthersOutOfTheCuts` and `TestALaneOfSmallBatchesOwesLittleForTheRoomThatItHasUsed`.

**Cost.** An integer for each lane. Faulty lanes that have been quiet can still fill a few cuts in a row, once.

**Tried in vain.** At first the debt could reach the weight of the largest batch that is valid. A busy honest lane then ran up that much in cuts that had room to spare,
and by arithmetic would have been left out of 100 full ones at a low capacity.
