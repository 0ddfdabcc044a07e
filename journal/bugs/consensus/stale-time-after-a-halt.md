# As a halt ended, an expired file paid, and new payments were booked before the halt

**Found by** a model-run test of the books at 5083a1bd (books-10 and books-9).

**How it showed.** Two of four validators were away for 20 s. A file that had expired meanwhile applied if it was sent as they returned. Other payments were dated 21 s before they were signed.

**Cause.** A megablock's time is the median of the precommits two heights below it. So the first heights after a pause carry a time from before it, and yet ordered new transactions.

**Fix.** Package `lull`. After a start, or a wait of over 5 s and two block intervals, a validator proposes and accepts no new cut or transcript for three heights, unless the block has a polka.
The third is for a halt that begins when most precommits of the open height are signed. The door also holds back a file whose end has passed by its own clock, until the chain's time has passed it too.

- The wall clock only ever spares a height. To refuse by it would let one wrong clock beside an outage stop all ordering. Without it, each restart would refuse three good blocks.
- A proposer that has waited ignores its clock. Otherwise a needed voter with a fast clock would refuse the third height, which causes the next pause, for ever.
- From the second pause in a row, each doubles the wait that counts as the next, until heights that could take work have been quick. Otherwise a network whose heights all take over 5 s would order nothing.
  At first every pause did, for 16 heights, so a second halt as long as the first went unnoticed. That was found by reading.

**Cost.** Three empty heights after a pause, and two at a launch long after the genesis's time. A bundle that waits loses those.

**What remains.** A time can still lag by three waits that each stay under the bound. A validator whose clock is slow by the whole pause accepts a faulty proposer's stale block, and so counts toward the faulty third for this.

**Tests.** `TestNothingIsOrderedAtATimeFromBeforeAPause`, `TestANetworkWhoseEveryHeightIsSlowGoesOnOrdering`, `TestTheDoorHoldsBackAnExpiredFileUntilTheChainKnowsTheTime`, and on real processes `TestAPaymentAfterAHaltIsNotDatedBeforeIt`.
