# One liar could make megablock status succeed during an outage

**How it showed.** By reading: if the honest validators were down or cut off from each other, and one said that it was ready, the command exited with status 0.

**Found by.** The review of b06c467, by reading the commands.

**Cause.** Any one ready node sufficed.

**Fix.** Among the validators of a genesis, those that are ready must hold more than a third of the power, or be all that have an API. Nodes that are named with `--node` are the user's choice, and any will do.

**Test.** `TestOneLiarCannotMakeTheStatusCommandSucceed`.

**Cost.** From a place that reaches only a third of the power, the command fails unless it is given `--node`.
