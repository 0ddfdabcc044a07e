# One signature for many transactions

Signatures are the largest cost of a validator, and a payroll has thousands from one key. With [a path](../../docs/reference/encoding.md#sections-seals-and-paths), one signature
covers the root of a tree of transactions. Each keeps its ID, retries and receipt, and lanes check the shared claim once.

`Client.SubmitAll` sent 50,000 transfers to `dev` with four validators and 125 ms blocks, three times for each size, in turn, on a busy machine. All applied.

| Under one signature | Bytes each | A node's CPU, µs each | All receipts, s |
|---|---|---|---|
| 1 | 204 | 33.4 to 36.5 | 2.3 to 3.0 |
| 4 | 272 | 18.8 to 22.2 | 1.5 to 1.9 |
| **16** | 338 | 15.6 to 18.6 | 1.5 to 1.8 |
| 64 | 404 | 13.8 to 16.6 | 1.4 to 1.8 |

Sixteen has about nine tenths of the gain of 64. An earlier three runs against plain `Submit` gave 26 to 28 µs against 16 to 18 for a node, and 62 to 71 against 35 to 38 for the client.

It costs two thirds more bytes on every link and disk, so `Submit` does not gather concurrent calls by itself. A transaction that must be signed anew is signed alone.

Neighbours' paths are mostly the same, so a lane compresses such batches. That wins the bytes back on the links: 338 become 144 in `TestTransactionsThatShareASignatureTravelCompressedAndAreVerifiedOnce`. Disks and fetches still take them whole.

## Left to build

No workload of `trial` sends such transactions, and the command cannot.
