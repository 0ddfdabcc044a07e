# A payment applied 27 s after its deadline, in a block that nobody had voted for

**Found by** a model that read the engine, and another that showed it on real processes (leads-1).

**How it showed.** What two of four validators sent was held for 30 s. In 4 of 10 such halts, payments whose deadlines had long passed applied three heights above the last decided one. No quorum can have prevoted that block before the halt.

**Cause.** A block in flight is judged when it arrives, and prevoted once its parent has a polka. The verdict had no age, and was also used again in later rounds. So the two guards that keep late payments out, which are both part of the judgement, were not asked after the halt.

**Fix.** A verdict is dated. If it is over 5 s old when its prevote is due, and the block has no polka, the block is judged again. That holds for a prevote ahead, for one at the open height, and for a later round.
Asking only the two guards would have needed another method of the chain. A whole second judgement finds its data and results at hand. Judging again every 5 s during the halt would have disturbed the guard that measures the pause.

**Cost.** None while a prevote follows its judgement within 5 s. After a halt, a block in flight may be refused, which costs a round.

**What is left.** A block for which prevotes left before the halt may gain its polka after it, and must then be decided however late. `docs/design/rounds.md` now says so. No payer is told "not paid" meanwhile, since that goes by the chain's time.

**Test.** In `TestABlockThatWasAcceptedBeforeAHaltIsJudgedAgainForItsPrevote`, three of four validators prevoted by verdicts of 30 s without the fix.
