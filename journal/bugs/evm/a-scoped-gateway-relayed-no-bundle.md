# A gateway with the documented scope relayed no bundle

**Found** by a model that tested 4d36357a (evm-8). Every `megablock_sendBundle` failed as `out_of_scope`.

**Cause.** A dry run needs its sender and every party in the member's scope. Those are the gateway's payer and actor. The documents named neither, and nothing showed the actor's account to the operator.

**Fix.** The gateway logs both at its start, its error names both, and the documents say that the scope needs them.

The node could allow any dry run within applications that a member has whole. But a dry run checks no signature, and shows its sender's credit and references, so that would leak other members' accounts.
Sending without a dry run would let any client spend the gateway's credit on bundles that fail.

**Test.** `TestAGatewayNamesTheAccountsThatItsScopeNeedsForBundles`.
