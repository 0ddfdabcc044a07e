# Any client of a gateway could take what a bundle had left with its actor

**Known** at 4d36357a (K45), from a model's reading. The reference only warned of it.

**Cause.** All relayed legs act for one account, and the gateway relayed any bundle that would apply.

**Fix.** It refuses a bundle whose dry run changes what the actor holds: a record of another application that names it, its coins, or the net of the standard tokens' transfers. Money may still pass through it.
That also keeps clients from taking what is there already.

An actor for each Ethereum key would close the hole whole. But `megablock_actor` takes no argument, and a member's scope would have to list every such account.

**What is left.** A contract can note a claim for its caller without a standard log, and the state can change between the dry run and the run.

**Cost.** One read for a bundle that acts for the actor in an instance.

**Test.** `TestAGatewayRelaysNothingThatItsActorWouldKeep`.
