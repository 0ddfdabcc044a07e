# megablock tx said that a bundle might yet settle which never could

**How it showed.** A bundle with over 16 KiB of calls was refused as too large, and the command exited with status 3 and "It may yet settle".

**Found by.** A tester of the clients, with real processes.

**Cause.** The command took every failed submission but a lapse for doubtful. The client also ends one when it has confirmed, by the validators' own rules, that the transaction is at fault.

**Fix.** That exits with status 1. A refusal that the client could not confirm still ends in doubt.

**Test.** `TestABundleThatCanNeverApplyIsNotLeftInDoubt`. The fix costs nothing.
