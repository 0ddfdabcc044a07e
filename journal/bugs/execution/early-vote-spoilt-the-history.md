# An early vote for format 3 left a history that could not be replayed

**Found by** a model-run test of the core at 720fe602 (tally-5).

**How it showed.** One operator voted for `set format 3` on 5083a1bd, which rejected it. After the upgrade, every node that replayed that height exited, at every start.

**Cause.** It is the one call whose result changed with no format to guard it. A comparison of the rules with those of 5083a1bd found no other.

**Fix.** An ordering notes that it has met that call. If the node's sub-block then differs from the manifest's, the cut is ordered again with the old rejection, and that is taken if it matches. Voters refuse it, unless a quorum has prevoted the block.
Another spelling would not have helped, since an operator could send that early too. A new form of transaction or manifest would have broken old clients before the council had voted.

**Cost.** Such a cut is ordered twice.

**Tests.** `TestAnEarlyVoteForAFormatKeepsItsRejection`. `TestAChainOfTheFirstCharteredReleaseGoesOn` has such a vote in the history that 5083a1bd makes.
