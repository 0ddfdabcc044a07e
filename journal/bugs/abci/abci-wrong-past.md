# The past of a Cosmos SDK chain was answered wrongly

**How it showed.** A balance at a version that the chain had pruned was read as absent. `/store/bank/subspace` gave the newest balances for any height, even those of a block that was not settled.

**Found by.** The review of b06c467, with tests of a Cosmos SDK chain.

**Cause.** The adapter believed any reply that named the block it had asked for. The SDK names it without reading it.

**Fix.** No reply can show what was read, so the genesis says it: only `historical_paths` are answered for an older block. While a block is open, only those and `key_path` are answered at all.
The reply must still name the block, and an empty value with a log counts as pruned. Refusing `/subspace` by its name was tried first, and would have left every other such path wrong.

**Tests.** `TestOnlyPathsKnownToLookBackAreAnsweredForThePast`, and in `examples/cosmos` `TestAHeightThatTheChainHasPrunedIsNotReadAsEmpty` and `TestANamedQueryShowsNoLaterHeight`.

**Cost.** A genesis that lists no path gets no reads of the past, and a busy application refuses more named queries. One that logs a true absence cannot show it for the past.
