# A node ended when the reader of its log did

**How it showed.** Under `megablock start 2>&1 | tee`, the first line after the reader's end killed the node with SIGPIPE. By systemd's manual that counts as a clean exit, so the shipped unit would not have started it again.

**Found by.** A tester of the operator's tools, with the real program.

**Cause.** Go ends a program that writes to a broken standard error, unless it handles the signal.

**Fix.** The node, the kit and the ABCI adapter handle it, and go on without a log.

**Test.** `TestANodeOutlivesTheReaderOfItsLog`, which stages only the node.

**Cost.** The lines are lost until a restart.
