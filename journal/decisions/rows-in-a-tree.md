# Rows for any number of accounts

## The problem

An account needs a row for references, replaced keys or credit. Each row had a turn in the records of every window, so that one window's records rebuilt the table. That capped a network at 61,440 rows: ten million would have put 2 MB into every height. A row also had no proof.

## What was built

- **A binary Merkle tree by the hash of the account, with up to eight rows in a page** (`internal/rules/order/rowtree`). It is persistent, so an undecided height sees its parent's rows and leaves nothing to undo. Rows stay encoded, which gives the collector no pointers.
- **A log, to rebuild it.** Each height adds its changed rows, and as many more from a sweep over the tree. After a sweep nothing older is needed. It uses the store and the fetch of the idempotency keys' logs, so catching up gained no new message.
- **The serial loop reads no tree.** Screening fetches the sender's and the holder's rows on all cores, and the tree is updated beside the hashing of the segments.
- **128 ranges under format 4.** With 16, an account has 16 references in flight, which is 40 a second at a wait of 400 ms. `banks.json` asks 75 a second of each bank, and stuck at 14,000 a second in all.

| Option | Why it lost |
|---|---|
| The kit's paged store, inside the node | It would hold a hundred million on disk. But ordering's state is a pure value that the simulation and the undecided heights copy freely, and the store has versions that must be released. It is the next step if memory runs short. |
| A tree by slot | Dense and cheap, but it cannot prove that an account has no row. |
| A tree by the address itself | It saves a hash, but nine chosen addresses make a path 256 deep. |
| A page hashed as its bytes | The first version. A proof then showed up to seven other accounts' rows to a member with a scope. |
| No sieves | The first version. At 50,000 payments a second with 61,000 rows, looking up each signer's lock in the tree took 1.4 s of a 10 s profile, nearly 3 µs a payment. |

## Measured

`BenchmarkManyRows -rows 10000000`, once, on four cores of a machine with a load of over 100: a row takes 109 bytes of memory and 99 of log. Rebuilding the tree took 50 s, and ordering 4,000 references of as many accounts 132 ms.

`go test ./e2e/history -run ManyRows -v -rows 10000000 -threads 3`, once, with two validators and the client on six cores: a sponsor opened ten million rows in 5 min 13 s. A height takes at most 2,048.
Each node then held 2.1 GiB. One was ready 20 s after a kill and 57 s after a wipe, proved rows, and knew the references that had been used. The slowest of 64 payments took 66 to 126 ms. The network had no other load.

## Limits

Everything is in memory, and a start reads the whole log. The sieves have a million bits each, so beyond that many rows most lookups reach the tree.
