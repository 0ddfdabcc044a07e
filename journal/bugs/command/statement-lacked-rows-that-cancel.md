# A statement was reconciled although movements were gone

**Symptom.** The known issue said that an asset of another application could vanish from a reconciled statement if all its rows were deleted. It was wider: `reconcile` compared only sums, so any rows that cancel could vanish, in any asset, and so could be changed.

**Cause.** The ledger's state had only balances, so nothing proven said how many movements led to them.

**Fix.** Under its rules 3 the ledger keeps a count and a chained digest of each account's postings, in the account's record. A statement proves both at the ends of the index, and follows its rows from one to the other.

| Option | Why not |
|---|---|
| A count alone | It misses two amounts that are changed and still cancel, and a changed counterparty. The digest costs one block of SHA-256 for each posting, and 11 bytes. |
| A record of its own for the tally | `account` would keep its four values, but every transfer would write four records where it writes two. The trie is the dearest part of a transfer. |
| One tally for each of some thousand buckets of accounts | It is cheap to write, but a statement would have to read the movements of every account in its bucket. |
| A sum of hashes, or a CRC | Either is cheaper to compute in parallel. A sum ignores the order, and whoever can write to the database can forge both. |
| Compare with the account's history | A node can leave entries out of that, and prunes it. |

**Two things were harder than expected.**

- A new network runs its first few heights under rules 0, before its charter starts, and clients can pay then. Every statement from height 1 would have had a doubt. So the kit has `App.LeastRules`, which holds from the first height where the genesis has format 4.
- The height at which the rules start does not bound the uncounted postings, since a single keeps the rules of the height that ordered it, however late it runs. The statement takes the first movement whose expiry proves that it was ordered later.

Old records needed no conversion: the kit leaves a number with the tag `since` out of the encoding while it is zero.

**What stays unproven.** The ledger never sees a transaction's ID, memo or reference, nor the time at which a waiting single settles. Those columns are verified when they are indexed, and not again.

**Tests.** `TestAStatementFailsAfterAnyChangeOfMovementsThatKeepsTheSums`, `TestHeightsBeforeTheTalliesAreNotReconciled`, `TestTheLedgerTalliesEveryKindOfPosting`.
`TestAnIndexThatHasLostAllOfAnAssetsMovementsIsNotReconciled` was marked as failing, but its chain proved nothing of the lost payment, so only giving up on every statement could have passed it. It now indexes the payment, sees it reconciled, and deletes it.
