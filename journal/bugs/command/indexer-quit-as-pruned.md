# The indexer exited as pruned while its archive restarted

Found by a model-run test at 5083a1bd (books-7).

It had an archive and a validator, and only the validator answered.

**Cause.** A read ended with `PRUNED` whether or not every node had said so.

**Fix.** The error says how many have not, and the indexer then waits. So beside a validator that is down for good it warns for ever, and does not exit.

**Test.** `TestAnIndexerEndsAsPrunedOnlyIfEveryNodeSaysSo` and `TestAPrunedHeightSaysHowManyNodesMayStillHaveIt`.
