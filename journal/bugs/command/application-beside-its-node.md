# An application that was run by hand got other settings than from its node

**How it showed.** `megablock app notary` refused its own data if the council had added it. Any application run that way ignored `history.reads` and `state_memory_mib`.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-6 and tools-7).

**Cause.** The command made its own list of flags.

**Fix.** It takes the environment that the node would give. That costs nothing.

**Tests.** `TestAnApplicationBesideItsNodeIsConfiguredAsTheNodeWould`.
