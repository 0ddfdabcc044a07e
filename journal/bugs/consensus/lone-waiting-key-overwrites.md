# One missing file made a start overwrite the consensus key

**How it showed.** After `amend keys`, `next/keys/node.key` went missing. The next start, or even an unconfirmed `recover-signer`, moved the waiting consensus key over the one in force.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-2).

**Cause.** The absence of the waiting node key was taken as proof that a change of keys had begun.

**Fix.** The key is moved only if a charter pairs it with the node key in `keys/`, and only by a node that holds the home's lock. Reading a home changes nothing.

**Cost.** None.

**Tests.** `TestAWaitingConsensusKeyReplacesTheOneInForceOnlyByTheCharter`.
