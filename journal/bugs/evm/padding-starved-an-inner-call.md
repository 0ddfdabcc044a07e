# The clients' padding starved an inner call, so a bundle paid and did half of its work

**Found** by a model that tested 4d36357a (evm-10). A contract took a payment, and caught the failure of the call that should book it. The command had bought too little gas for that call.

**Cause.** The Go and TypeScript clients searched upward, and stopped at the first dry run that applied.

**Fix.** They also run each `call` with the most gas that it can have. If it then uses another amount, they search by halves for the least padding with which it uses that.

The proposal was to go on while a leg uses over three quarters of its gas. That misses a contract which looks at `gasleft()`, and then skips its work or reverts.
Doubling the padding, which was tried first, left too little for a second call in the instance. Always buying the most would cost 6,800 bytes for each call.

**Cost.** One more dry run for each `call`, and six more for one that was starved. Other legs have none. A contract that uses all the gas that it gets is now given the most.

**Test.** The step "a call gets the gas to do all of its work" of `TestEthereumsToolsAndBundlesAcrossInstances`, for TypeScript and the command.
