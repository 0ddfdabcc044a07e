# A validator that had once run alone could not join its network by the advice that it gave

**How it showed.** The handbook enabled the service before `init`, so a reboot started the chain of one validator that `init` makes. With the real genesis the node then refused `signer/`, and said to leave that directory as it is.

**Found by.** The review of b06c467, with a test of the handbook's procedure.

**Cause.** Every failure of the engine got the same advice.

**Fix.** A signer's directory of another genesis has its own error, and the true cure: check the genesis, and move the directory aside. The handbook enables the service last.

**Test.** `TestAValidatorThatRanAloneCanJoinItsNetwork`, which follows the advice to the end.

**Cost.** That key sits out the first heights. The node does not reset the record itself, since it may be the genesis that is wrong.

**A launch still halts if a third have done so** (K60). A model looked for a reset that needs no operator, on paper. The best rule makes the record unused if it was never lost, its key has never met a peer, and the new genesis needs peers.
But a network of one that is given a wrong genesis meets all three. Back on its own genesis with empty data, it would then sign from height 1 again. That trades a halt, whose remedy `status` prints, for a fork, so it was not built.
A sound fix needs a record that names its chain, which is a new format of that file.
