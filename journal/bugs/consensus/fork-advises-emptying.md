# A node on the other side of a fork advised emptying its data

**How it showed.** It blamed the release or the disk. Its `data/` had the last copy of a verified receipt.

**Found by.** A model-run test at 5083a1bd (leads-1b).

**Cause.** Every failure of execution got the remedy for a damaged disk.

**Fix.** A certified height that does not follow from the node's state now names a fork as a cause, and says to keep the directory. The node does not fetch the conflicting certificate to prove that.

**Cost.** None.

**Tests.** `TestANodeThatCannotFollowTheChainIsNotAdvisedToEmptyItsData`.
