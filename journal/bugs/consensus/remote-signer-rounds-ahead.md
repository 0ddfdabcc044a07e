# A recovery opened in a round that its remote signer had passed

**How it showed.** A network of one with a remote signer was stopped by `halt_height`, moved to an empty home, and restarted with `recover-signer`. Before it exited, the node had voted nil up to round 21 of the next height.
The recovery opened in round 3, the signer refused, and the node asked again for ever. A local key went on, and so signed again in rounds in which it had voted nil.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** A recovery bars the rounds that the validators show. If two thirds have lost their records, only their remote signers may remember the later ones, and a refusal moved nothing.
A halt made that likely, since a halting node went on voting above its halt height. A dispute or a partition can use up rounds too.

**Fix.** When a remote signer says that it has used the round of the opening, the record bars two rounds more, and the opening is asked for there. The key may have precommitted a block in those rounds,
so a recovery now takes its lock only once its opening is signed, from answers that are beyond the final bar. To the other validators, and in [the model](../../../spec/recovery.pml), this is a recovery that chose a higher round at once.
The signer's own guard is never reset or overruled. And a halting node signs nothing above its halt height.

**What was rejected.** To move on after every refusal: a signer that is [a height ahead](remote-signer-ahead-of-a-recovery.md) would drive the bar up until its operator came, and the others must walk there round by round.
To jump to the round that the refusal names would be faster, but one wrong number would be barred for good.

**Cost.** A quarter of a second for every two rounds. The protocol has no codes for refusals, so the node goes by the words of CometBFT's signer; with another, the operator may have to repeat `recover-signer`.
A halting validator reports that it does not vote.

**Tests.** `TestARecoveryPassesTheRoundsThatOnlyRemoteSignersRemember`, `TestARecoveryTakesItsLockBeyondTheRoundsOfItsRemoteSigner`,
`TestARecoveryOpensJustBeyondTheRoundsThatTheSignerHasUsed` with CometBFT's own signer, and `TestAHaltingNodeSignsNothingAboveItsHaltHeight`.

**Still open.** A local key has no second memory, and [can still sign again in forgotten rounds](recovery-in-forgotten-rounds.md).

## A stranger raised the bar

Refusals are not signed, so a stranger who took the signer's place on an open port raised the saved bar by eight rounds a second, and the others had to walk there (K3).

**Fix.** A refusal now moves only the round that the same connection is asked for next. The record's bar rises once an opening has been signed, to that round.
To believe only a pinned signer would have brought the first bug back for `priv_val_server`, which has a new identity at each start.

**Cost.** A signer that connects anew is asked from the bar again.

**Test.** `TestAStrangerAtAnOpenSignersPortBarsNoRound`.
