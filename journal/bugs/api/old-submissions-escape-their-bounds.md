# Old submissions took memory without bound, and were looked up outside the budget

**How it showed.** One stream of expired transactions took a node to 8 GiB in 100 s. And 5 MB of transactions from old megablocks kept every stream from hearing of its lapses for over 30 s, after their sender had left.

**Found by.** The review of b06c467, by flooding a real node, and with a test of the API.

**Cause.** Each old submission got a watch, and a place in its stream's set of lookups. The sweep, which has no budget, resolved every expired watch. So it did the sender's costly lookups, and freed the watches that were meant to bound that set.

**Fix.** The sweep looks only at transactions that were on their way to the lane. Their lookups are cheap, since a result would have been announced. The sender looks up all others in its own turns.
Lookups are counted, and while 262,144 wait, a stream that has 1,024 is refused. They wait in a queue of groups, since a map never gives back what it has grown to.

**Tried in vain.** Sparing only the watches that had expired when they came. Copies that are sent just before their expiry got round that.

**Tests.** `TestAFloodOfExpiredTransactionsTakesBoundedMemory`, `TestTheLookupsThatStreamsHaveYetToMakeAreBounded`, `TestAStrangerWhoHasLeftDoesNotKeepOthersFromTheirLapses`,
`TestADebtStopsTheOldSubmissionsOfAStreamToo` and `TestADebtStopsSubmissionsThatComeJustBeforeTheirExpiry`.

**Cost.** One more write to a map for each admission, and `OVERLOADED` for a stream that sends thousands of old transactions during such a flood.
