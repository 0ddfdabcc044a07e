# A configuration that was cut between two lines lowered the retention

**How it showed.** A `config.toml` that had lost its last lines was still valid. Its node kept 50 GiB of history, whatever `retention` had been, and deleted the rest.
It also looked for the signer's record in the default place, where an old one may lie.

**Found by.** The record does not say who found it; it is what the fix for [the lost members](cut-configuration-served-anyone.md) left open.

**Cause.** Absent keys keep their defaults.

**Fix.** A file must state `history.retention` and `signer.record`. In a file that the program wrote they follow the members, `archive` and `snapshots` lie between them, and a cut within a value leaves a quote open.
What can still be lost after them is the remote signer and the applications' commands, and neither default deletes anything.

**Test.** `TestAFileThatHasLostItsLastLinesDoesNotLowerTheRetention` tries every cut between lines.

**Cost.** A file that is written by hand needs those two keys. Every file that the program has written has them.
