# A new network's prices: sell only the reserve

[Charges](charges.md) later replaced these numbers for new networks. The reserve stays.

## The problem

Prices, rows and credit existed, and every network began with all prices at zero. A stranger could fill an application's 128 MiB in under a minute, and then no member could pay a new payee.
It could also take every row: the public may open half, and while `row_price` was zero any of those rows could `open` the other half.
The default had to end that, and leave a member able to pay from the first minute with a plain transaction.

## Options

Only the last was built. The figures of the others are arithmetic.

| Option | Why not |
|---|---|
| `free_growth` 16, and all growth is bought | A plain payment to a new payee is `full`, from every existing client. Whoever is paid after the genesis can add no record until someone gives it credit. |
| The clients buy growth by themselves | They cannot know the need without a dry run, and a rejection uses up the reference. Programs that sign by the documents would still fail. |
| A `leg_price` that covers 512 free bytes, and a small `public_rate` | At one public leg a second the room still fills in three days. All who lack a row share that one leg, and one stranger can take it. |
| Ordering marks the transactions of senders with credit | The mark would have to be in each record, for replays, which changes a stored format. |
| Strangers get half of the room | It halves the room of honest newcomers, and `MegablockStateFilling` would come too late. |
| **A reserve beyond the limit** | Chosen. |

## The choice

The genesis lists **founders**: the operator, the issuers and those with opening balances. Without the field a genesis keeps its hash and its meaning. The prices are constants, since the council can change them after a few heights.

Everyone can add records up to `max_growth`, as before. The kit already let records lengthen up to twice that, so the reserve lies in between, and the bound on memory is the same.
Founders' legs, and legs whose growth was bought, add records up to 1.75 times the limit. Other legs lengthen records up to 1.5 times, so at least a quarter (32 MiB) is out of a stranger's reach.
The kit reads the founders from the genesis, so this holds from height 1, and the application protocol is unchanged.

| | Credit | Why |
|---|---|---|
| A byte of growth | 1 | The unit |
| A row | 1,000 | Rows are few: 61,440, against some 500,000 records in one reserve |
| A founder starts with | 1,000,000 | 1,000 rows, or 2,500 legs that buy 400 bytes |
| The zero address starts with | Half the table's worth | References stay free for anyone until half the table is taken |
| Bytes and legs | 0 | A price needs a public quota, which a stranger could take from all who have no row |

Founders get rows only while they fit in a quarter of the table, 15,360 at the default window. The rest have the reserve, and get a row as a newcomer does.

## The cheapest attacks

By arithmetic, except the time, which is from [the first report](../bugs/kit/state-without-a-bound.md).

| Attack | Cost | Harm |
|---|---|---|
| Fill the free room | Nothing: about 700,000 records, in under a minute | Newcomers need a sponsor or credit to add a record. Had all growth been sold, they would have needed that from the start. |
| Take the free rows | Nothing: at most 30,720 references, in 15 heights | Newcomers need a sponsor for their first reference. |
| Fill one reserve | 100 million credit, or 34 million after lengthening records by half: all that 34 founders have | Nobody adds a record until the council adds room. |
| Take the other rows | 31 million credit | No new row, for good |
| Fill a reserve as a founder | Nothing | As above. A founder's growth is not metered, so list only accounts that you know. |

## Showing the charge

A receipt's encoding is fixed, so the client derives the charge from the proven charter of the height that ordered the transaction. `Submit` does not, since that would add a round trip to every wait.
A bundle's receipt names the height that ran it, so the client reads the transcript if prices have changed within its window, or if it was rejected.
A bundle that is refused or suspended may have paid and waited, or not. Its receipt does not say, and the client says that it does not know.

## What is left

- A newcomer cannot be told from a stranger, and nobody becomes a founder later. Two marked tests show that.
- Bursts of costly bundles from fresh keys are as free as before.
- If the council bounds `free_growth`, the kit takes every leg for bought. So keep that below a record's 128 bytes.
- Where founders have filled a state beyond 1.5 times its limit, another account's payment is `full` if it makes a number longer.
- `testnet` and `dev` list no founders, so no trial runs with these prices.
