# The charter, the council and the table of rows

## The problem

Everything was fixed at genesis, and the first release's parsers refuse a longer genesis or manifest. Outputs, prices, references and changes of validators all need a place where the chain
records its terms, and a way for a stored chain to get there with nothing rewritten. [The reference](../../docs/reference/charter.md) has the result.

## Choices

**The council votes, and is not one k-of-n account.** The plan was an account whose policy lists the operators. A policy has 32 keys and counts heads, and the network has 100 validators with powers.
The validators would also have had to agree on that account before adopting, which is a step by hand. So `adopt` names only the sender's own operator, and later votes are counted by the code that counts adoption.
The council can still hand over to an account. The price is 67 transactions for a motion, and one motion at a time.

**A vote names the motion's number.** Otherwise the fourth of four votes for a grant would start a second grant. For the same reason the command does not look the number up.

**Late operators get a charter of their own.** Adoption passes at the first quorum, so without that the council would need every one of those who were quick. Each costs a link.

**A new network gets its programs' rules by its vote.** A field in the genesis would have changed its hash, which documented programs compute. A node offers its programs' newest rules only if its data lacks the first release's mark.
Votes must be equal to count together, so after height 1,000 all offer rules 0, and a program that is down or different cannot prevent adoption.

**The first charter's notice** was planned as 64 heights, built as 8, and is 2. With `dev`'s height a second, 8 left receipts without outputs for ten seconds, and a late operator without a vote for 72.
`dev --once` took 7.6 s then (one run, which gave up waiting). It now takes 3.9 to 4.4 s, and the first release 2.0 to 3.1, timed alternately. Two is the least at which an early build knows its charter from decided heights.

**The table never changes in place.** The plan was a shared map with an overlay for early builds. But `Settle` runs without the state's lock, and will need rows for references and for credit that is bought.
So the table is pages and shards that are copied when written, and `State.After` needs nothing for it. The overlay was not built.

**The pending charter is not in the head.** Every record would carry 15 KB for 64 heights. A record has the charter's hash, and history has the links. A snapshot fetches them first, which a replay under old rules needs anyway.

**An unsupported form gets a receipt,** and is not refused at the door, since a client could not tell that refusal from a lie. `NOT_ADOPTED` passes, so it is retried.

**The node root's two hashes are not sent with every certificate.** That would read a record for each receipt, and no validator can change yet. `GetLinks` has them.

## What failed

- `dev` kept its directory, because a node had made a key there that `dev` did not know. New homes now come with the operator's key.
- A program from before rules ignores the field, so under rules 1 it would have dissented. The node now sends it nothing.
- Node legs were unbounded, serial and free. At 5.6 µs each, anyone with a row could have added seconds to a height. They are now rationed.
- A node could have hidden every charter by offering `'N'` and the two hashes as the head. The client demands a longer one.
- A charter holds the configs, and was limited to 8 MiB, while `genesis` takes 100,000 balances, or 9.8 MB. Such a network adopted one that no client could read, and its nodes could not start again.
  The limit is now 15 MiB, and a first charter over 11 MiB is neither made nor adopted.

## Costs

`go test ./internal/rules/order -bench FullTable`, with 61,440 rows and a window of 480. Six runs, on a machine of 32 cores with a load of 70 to 120, so take them as upper bounds.

| | Time | Record |
|---|---|---|
| An empty height | 63 to 103 µs | 10 KB |
| 1,000 `give` to different rows | 5.6 to 7.2 ms | 119 KB |
| `Restore` | 76 to 118 ms | |

A new client proves 44 links of 130 validators, 27 KB each, in 234 to 261 ms (`TestLinksComeInPages`, three runs).

The prototype had 6 KB and 25 ms, with shorter rows. A plain transaction looks at no row. The effect on a trial's p99 was not measured.

## Left to build

- See [the rosters](rosters.md), which came next.
- `saved` and attestations have their places in the encodings, and no meaning.
- The checker of `trial` models only adoption, since no workload sends other node legs. The simulation models votes and rows too.
