# Votes of operators who had been replaced passed a motion

**Found by** a model-run test of the core at 720fe602 (tally-2).

**How it showed.** Two of four operators voted. An account became the council, replaced them, and handed back. One more vote then passed the motion.

**Cause.** Votes are kept by slot, and only a passing motion cleared them. An account needs no motion.

**Fix.** Under charter format 3, each charter that changes the council clears the votes, and raises the motion's number, which voids votes that were signed offline.

**Tests.** `TestVotesDoNotOutlastAChangeOfCouncil`.
