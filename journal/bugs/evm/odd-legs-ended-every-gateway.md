# An issuer's order, or a `tick` with a stray byte, ended every gateway

**Found** by a model that tested 4d36357a (evm-1, evm-16). After `megablock order ledger freeze`, or one transaction from any key, every gateway of the instance exited with "its leg is none of an EVM instance". So did a new one.

**Cause.** The gateway demanded that each applied leg has a call that decodes, and a block event. The kit's `heed` emits nothing, and `tick` never decodes its arguments.

**Fix.** It goes by the events, which only the instance writes. A leg that names no block is passed over, and so is an event that it does not know. A message whose call it cannot read is shown with the raw call as its data.
The running count of receipts still shows a real gap. No result changes, so this works on the history that exists.

A list of the instance's six methods, to pass over all others, would have mended only the first bug. Making `tick` strict would not have helped a chain that already has such a leg.

**Cost.** None.

**Test.** `TestWhateverAnInstanceAppliesCanBeIndexedAndShown` takes the methods from the schema, and gives each extreme numbers and stray bytes.
