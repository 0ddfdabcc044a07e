# A sponsor who used TypeScript sealed away its own money

Found by a model-run test at 5083a1bd (connectors-1).

A customer prepared a file with a leg that acted for the sponsor. `megablock send` refused it, and `submit` applied it.

**Cause.** The sender's key was among the sealers of every transaction, even of one that somebody else had written.

**Fix.** Only `cosigners` seal a proposal. A party that sends its own must sign it first, or name its key there too.

**Test.** `TestTypeScriptSealsAndQueuesOnlyAsAsked`.
