# A dry run whose reply was late or too large left a version in the application

**Found by.** The record does not say who first saw it: [api-bounds.md](../../decisions/api-bounds.md) admitted it, and the review of b06c467 listed it.

**Cause.** Only the reply names the version that a call has made. The node stopped listening after 10 s, and refuses a trace of over 4 MiB. The version then stayed until the application's state changed.

**Fix.** The kit fails a call whose trace is too large, and keeps no version. The protocol now asks that of every application. `TestATraceThatIsTooLargeLeavesNoVersionBehind` shows it, and it costs nothing.

**A reply that is over 10 s on its way** is never read, so the node cannot release its version. Only dry runs and a proposer's trials have a budget, and the node commits neither. So the protocol now has an application
forget such a version after 30 s, and the kit does, at its next Execute or Commit. That also covers a proposer's call that is given up, and a node that dies with trials open.
`TestADryRunWhoseReplyIsVeryLateLeavesNoVersionBehind` and `TestOnlyVersionsThatWereMadeWithABudgetExpire` show it.

**Cost.** An application that is not on the kit must do the same, and `megablock conform` does not check it. A trial that is paused for 30 s fails, as one that times out does.

**Tried in vain.** Listening for as long as the connection lasts. Sixteen replies that never came then ended an application's dry runs for good, which is worse.

**Still open: a step whose reply is lost.** A segment or the legs of a proposal run without a budget. If the proposal fails after the application has answered and before the node has read that, the version stays,
since it descends from the committed one. The application's next committed work ends it. `TestAStepThatIsDroppedWhileItsReplyTravelsLeavesNoVersionBehind` shows both, and is expected to fail.
No fix was built. Such versions cannot expire, because a backlog or a halted height needs its own for any length of time. Never cancelling a step would let hung legs pile up. What remains is to have the node
choose the versions' names, which changes the protocol for every application.
Or it could commit an empty step after each lost reply, from which the lost version would not descend. That must drop every step of the backlog too, and was not built either.
