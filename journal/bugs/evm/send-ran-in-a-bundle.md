# Before charter format 4, `send` ran in a bundle

**Found** by a model that tested 4d36357a (evm-12). If such a bundle was rejected, anyone could run its Ethereum transaction alone, so half of a deal happened.

**Cause.** A leg cannot see its bundle before that format, and `send` took that for having none.

**Fix.** Under rules 2 it is rejected unless it can see that it is alone. Old history must replay, so under rules 1 it still runs, and `evm.Pad` and the command refuse to send it.

**Cost.** Before format 4, a dry run of a lone `send` is rejected too, since it runs as a bundle.

**Test.** `TestSendIsInNoBundleThatItCannotSeeUnderRules2`.
