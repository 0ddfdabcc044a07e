# Charges on every new network

[The first prices](prices.md) sold only the reserve of room and half of the rows. Bytes and legs were free, so a stranger filled the free room in a minute, and a burst of costly bundles from fresh keys made others expire.
Node legs and ordering's rejections were free under any prices. No trial ran with charges.

## Where the prices come from

| Option | |
|---|---|
| Other constants for a genesis with founders | Not built. It changes what a stored genesis means. |
| The operators vote for prices after the start | Not built. It takes 64 heights, in which anyone can fill a tenth of the room, and `genesis` has no operator's key. |
| **The genesis states them** | Chosen. One form serves `genesis`, `dev` and `trial`, with other rates. |

A byte costs 1 and a leg 100, so a transfer costs about 240 and a bundle of three legs 1,000. Growth, rows and a founder's credit are 10,000 times what they were. A quota also buys rows, and at the old scale a founder's would have bought the table in a minute.

The public rate of 5,000 a second follows from the test of a burst. A window's worth pays for some 450 of its bundles, which clear in 128 heights, where the Go client's live for 240.

## Node legs and rejections

| Option | |
|---|---|
| Charge them whenever `byte_price` is set | Not built. An archive would replay a stored chain to other roots. |
| The sender pays for a rejection | Not built. A replaced key could spend its account's credit. |
| **`node_price`, left out of the charter while zero** | Chosen. The zero address's quota is their public quota. Those who govern pay nothing, so no stranger and no price can stop an amendment. |

`TestAPricedChainOfFormat2KeepsItsRoots` holds a chain without it to the roots that d4fbce41 computes.

## In `trial`

About 61,000 of a million accounts get rows, or 15,000 beside banks. The public quotas are 100 million a second, and never run out: most of rush.json's honest traders share the exchange's with the flood, so a quota that bound the flood would refuse them too.
So the workloads measure what charging costs, and isolation is the door's work. `--public-rate` makes quotas bind, and one planted-bug run has the model give each `unfunded`.

The model needs every cut. Up to 50,000 a second the checker takes both the cut and the megablock's transactions, and above that only the cut, to spare a far link.

| Change | Cost, on a busy machine |
|---|---|
| Prices and rows are looked up while a cut is screened, on all cores | Ordering 3,750 singles takes 0.9 ms more than without prices (`BenchmarkCharge`). Not timed the other way. |
| Pages of 32 rows, not 256 | 0.45 MB less is allocated for that cut. |
| A bit for each account that has a row, and for each that has new keys | Lookups fell from 3.1% of the node's CPU under steady.json to 0.5% under bank.json. |

Bugs planted by hand in the node's ordering each failed `banked.json`: a reference that is not noted, a party's keys unchecked, and credit taken beside the quota.

## steady.json

`--shorten 15 --validators 4 --cores 4 --client shipped`, three rounds in turn on a 32-core virtual machine. Its host took much of its time in all but be37683's second run, so **these cannot show a difference of 5%.**

| Node | p99, ms | CPU, µs a transaction | Yardstick |
|---|---|---|---|
| be37683 | 1,170, 380, 720 | 82, 59, 83 | 90, 72, 89 |
| d6e7ff1f | 398, 505, 575 | 59, 62, 81 | 87, 84, 90 |
| d6e7ff1f with `--free` | 390, 680, 525 | 55, 82, 78 | 67, 89, 91 |

With charges a validator held 100 to 160 MiB more. Each of its 13 processes reads 61,000 founders from the genesis, which may be why.

## A flood at default prices

Two validators on a busy machine got 2,000 transfers a second from fresh keys for 40 s, through the Go client. Of 80,020, 1,976 ran. Another 5,434 signings were ordered and then refused. A founder's 321 bundles all applied, with a p99 of 141 ms.

## The cheapest attacks

These are the author's, by arithmetic.

| Attack | Cost | Harm |
|---|---|---|
| Keep a public quota empty | 20 transfers a second | Others without credit are mostly refused in that application. |
| Fill the free room | The same for ten hours, or less with longer records | Newcomers need a sponsor or credit to add a record. |
| Take the free rows | Two minutes in all twelve applications | Newcomers need a sponsor for their first reference. |
| Flood while a quota lasts | Nothing | The door reserves nothing, so a few heights' flood is stored and then refused. It then stays shut for an eighth of a window. A row with a rate has no such pause. |
| Flood as a founder | 240 a transfer | It has credit for 40 million, which only the door's shares contain. |

A second reader found no way to spend another's credit, and so attacked the door, which counts a header before any signature is checked.
Two validators of one core, 80 ms apart, carried 6,000 singles a second from the shipped client, 70% of them the ledger's. One stream sent junk to one validator, for 10 s a row.
This is one run on a busy machine, so the p99s are noisy.

| Junk | MB a second | Honest attempts refused, for 60,000 requests | p99, ms |
|---|---|---|---|
| None, before and after | 0 | 0 and 333 | 575 and 480 |
| Empty transactions | 0.16 | 381 | 474 |
| Headers that name all three applications in use | 2.2 | 70 | 476 |
| Headers that name the ledger | 5.9 | 2,763 | 685 |
| Those, and as many empty ones | 5.9 | 6,671 | 760 |

Every request was answered. One validator at 4,000 a second refused at most 60, under up to 9 MB a second.
In the door's model, forgeries at twice its speed and at all doors have 30% of the ledger's users refused, and no others (`TestForgeriesUseUpNoApplicationsShare`).
Giving a forgery's weight back after its check might mend that. It was not tried, and would lift a bound on the checks that forgeries cost.

## What stays

Free room and free rows are finite, and nothing tells a newcomer from one more of a stranger's keys. So no rule lets the two marked tests of a newcomer pass against a stranger with fresh keys.
Offering nothing for free would only make newcomers need a sponsor from the first day.

A newcomer with money could help itself if an application sold credit. The charter has a `cashier` for that, which is not built: the ledger would need new rules.
