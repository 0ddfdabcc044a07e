# Keys that own nothing could fill every validator's memory for good

**How it showed.** `auction list` with a term of 35,000 years costs nothing, and stays in memory through every restart. 10 MiB of bundles left 198 MiB behind. Nothing limited it, and seven more applications are alike.

**Found by.** The review of b06c467, by flooding a real validator.

**Cause.** There are no fees, and the kit accepted any number of records.

**Fix.** Each application on the kit has a limit: `max_growth` in the genesis, 128 MiB by default, plus `App.Room` for a first state that grows with the accounts. A leg that leaves more records than it found, and the state beyond
the limit, is rejected as `full`. A record may still get longer, up to twice the limit, because a balance takes more bytes as it rises and a payment into an existing account must not fail.

The size is a function of the state's content, and is stored nowhere. Every tree knows its own, so a restart and a snapshot derive it as they build the trie. A draft tracks it write by write, and marks it after each item, so an undo and a rewind restore it.
No root has changed, nor the hash of a genesis that does not set the field. The status, two gauges and `MegablockStateFilling` show the limit coming.

**Tests.** `TestKeysThatOwnNothingCannotFillAValidatorsMemory`, which now sets a small limit, and under the race detector sends a tenth. `TestTheLimitFallsAlikeHoweverAStateWasReached` compares a serial run with one call, rewound guesses, a restart and a snapshot.
`TestStoreMatchesModel` checks the size of every draft. `TestAFullStateTakesNoNewRecordAndAllElseGoesOn` has the edges.

**Cost.** Each write looks up the old record: a ledger single took 1.0 µs for 0.88, and a listing 2.2 for 1.9. **An attacker can use the room up** in under half a minute, and then nobody can add an account or an object until the application is upgraded.
That is a known issue, which `TestAStrangerCannotKeepAPayeeFromItsMoney` shows; only a price on records would end it. A full state also [kept its expired records](full-state-kept-expired-records.md). Filling all eight applications at the default grew them by 3.8 GiB, most of it for recent heights; one full auction kept 187 MiB after a restart.
By arithmetic the shipped workloads need at most about 65 MB in any application. Applications that are not on the kit [have no limit](../abci/abci-state-without-a-bound.md): `TestTheStateOfAnABCIApplicationStaysWithinItsMaxGrowth` is expected to fail.

**Not chosen.** Measuring growth from the first state needs its size on a node that began from a snapshot, and a later release may write another genesis. A counter in the state would have changed every root.
