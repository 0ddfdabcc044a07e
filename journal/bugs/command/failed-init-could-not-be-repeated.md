# An init that had failed could not be repeated

**How it showed.** `init` with an address that had no port failed after it had written the keys, and then refused the home as taken. With `signer/` on a newly formatted disk it could never succeed.

**Found by.** A tester of the operator's tools, with the real command.

**Cause.** The configuration and the signer's directory were checked last, and `lost+found` counted as a record.

**Fix.** Both are checked before any key is written, and `lost+found` is passed over. An `init` that a failing disk interrupts still leaves its keys, since no command deletes one.

**Test.** `TestInitCanBeRepeatedAfterAMistake`. The fix costs nothing.
