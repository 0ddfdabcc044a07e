# A dry run whose reply was late or too large left a version in the application

**Cause.** Only the reply names the version that a call has made. The node stopped listening after 10 s, and refuses a trace of over 4 MiB. The version then stayed until the application's state changed.

**Fix.** The kit fails a call whose trace is too large, and keeps no version. The protocol now asks that of every application. `TestATraceThatIsTooLargeLeavesNoVersionBehind` shows it, and it costs nothing.

**A reply that is over 10 s on its way** is never read, so the node cannot release its version. Only dry runs and a proposer's trials have a budget, and the node commits neither. So the protocol now has an application
forget such a version after 30 s, and the kit does, at its next Execute or Commit. That also covers a proposer's call that is given up, and a node that dies with trials open.
`TestADryRunWhoseReplyIsVeryLateLeavesNoVersionBehind` and `TestOnlyVersionsThatWereMadeWithABudgetExpire` show it.

**Cost.** An application that is not on the kit must do the same, and `megablock conform` does not check it. A trial that is paused for 30 s fails, as one that times out does.

**Tried in vain.** Listening for as long as the connection lasts. Sixteen replies that never came then ended an application's dry runs for good, which is worse.
