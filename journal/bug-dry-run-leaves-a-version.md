# A dry run whose reply was late or too large left a version in the application

**Cause.** Only the reply names the version that a call has made. The node stopped listening after 10 s, and refuses a trace of over 4 MiB. The version then stayed until the application's state changed.

**Fix.** The kit fails a call whose trace is too large, and keeps no version. The protocol now asks that of every application. `TestATraceThatIsTooLargeLeavesNoVersionBehind` shows it, and it costs nothing.

**Still open.** A reply that the application has sent, and that is over 10 s on its way: `TestADryRunWhoseReplyIsVeryLateLeavesNoVersionBehind` is expected to fail.
We tried listening for as long as the connection lasts. Sixteen replies that never came then ended an application's dry runs for good, which is worse. A full fix needs versions that the node names, or that expire.
