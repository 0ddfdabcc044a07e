# A remote signer that was a height ahead halted a recovery without a word

**How it showed.** A validator alone sees a height decided, votes at the next through its remote signer, and loses its disk together with another. The recovery goes on at the lower height, where the signer refuses.
If that key is needed, the chain stays halted. A refused opening was not logged, and was asked for again every 20 ms.

**Found by.** The review of b06c467, by reading the code of consensus.

**Cause.** The signer's own guard knows only that heights must rise. That is its purpose, and the node cannot overrule it.

**Fix.** The status names the height that the signer may have, and [the handbook](../../../docs/run/operations.md#a-remote-signer) has the way out: reset the signer's state. That is as safe as the recovery,
since the node's record bars round 0 of that height, which nobody can have left. A refused opening is logged, and waits out the pause after a refusal.

**Test.** `TestARecoveryNamesTheRemoteSignerThatIsAHeightAhead`, with a stand-in for the signer.

**Cost.** None. It still takes the operator, who is at work on that node anyway.
