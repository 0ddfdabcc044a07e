# Safe defaults: real money, retention, addresses and what people type

A trial of `be37683` as an operator and a bank would use it lost no data, but found defaults and inputs that could.

## Money at genesis

`megablock genesis` filled nine tills with 10^15 millionths each, and priced each pair of pools 1% apart. An unfunded key earned 1,000 with
`names register free 86400 1000, ledger deposit @nobody USD all`, and could also take the pools' gap by a flash loan.

| Option | Why not |
|---|---|
| Keep the warning | It leaves the wrong default. |
| Only start the tills empty | Fees go into the same till, so strangers would draw those. Hence `max_tip`, which is 0 by default. |
| A `demo` switch in each config | Stored chains have no config, so its absence would have to mean demonstration money, and an edited genesis would keep stalling at height 1. |
| Name the four slots of a balance by configuration | It stops at four assets, and every leg would read the names. |
| **Go by the holdings, and give further assets records of their own** | Chosen. A section without holdings could not start before, so no stored chain changes. |

The four currencies keep their shared record, so a transfer does the same reads and writes as before. The exchange and lending still deal only in those four.

Empty pools and markets divided by zero. A pool mints by shares and rounds the cost up, so nobody loses over one unit to rounding, and it needs no locked shares.
A market mints by amount, where dear shares would rob the next supplier, so its first supplier gives up one coin. A market without a price would count debts as nothing, so it takes no supply.

## Retention

An `init` that refuses to run without a choice would break every documented script. So it asks only at a terminal, and otherwise sets `history.await_archive`.
A config.toml from before has no such key, and prunes as it did: to change that would fill disks that were sized for the retention.

## A payment that was never sent

Only validators' signatures counted towards a lapse, and validators prune. An archive's word weighs nothing, so `receipt` said "it may yet settle" for ever.
A search of results would have to run on until nothing ordered in the window can still be waiting, which a manifest does not say. A search of the cuts ends at the expiry, and each is
checked against its certificate, so `ProveLapse` does that. It costs the window's batches, about 370 MB at 30,000 transactions a second, so `Lookup` does not call it by itself.

## Addresses

bech32m comes from btcd. Hexadecimal must stay, and has no checksum. A test for a point on the curve would catch half of all slips, but an account of several keys is a hash.
To refuse unknown accounts would break the first payment to a new one. So the command refuses only the zero address and near misses of the home's own keys, and prints the checksummed form for people.

## Files and flags

`~` and `$NAME` are refused, and not expanded: a node that has run with `data = '~/data'` has its history in a directory named `~`, and expansion would start it empty.
The JSON decoder is the one that is becoming `encoding/json/v2`, since the old one cannot refuse a repeated key. It stays lenient inside an application's config, which is hashed as written and so cannot be corrected.

## Proxies

The client needs a duplex stream. A second way to submit, by unary calls over HTTP/1.1, would need its own bounds against lying nodes, so it was not built.
The node marks replies to HTTP/1 calls, the command names the cause within seconds, and the handbook no longer advises HTTP/1.1.
