# Where the money is, in twelve applications

Each state has since got [a limit](../bugs/kit/state-without-a-bound.md), and anyone can [move the queue](../bugs/kit/full-state-kept-expired-records.md) without a creation. The rest stands.

## The problem

Money moves between applications only in a bundle's purse, and 94% of Tidewater's transactions are singles, whose purse starts and ends empty.
The workloads add four demands that turned out to shape the rules more than finance did:

- a million accounts (ten million in the largest), any of which may send to any application;
- under 1% of ordinary requests may be rejected, though they run in any order and come from machines that share no state;
- hours of load in bounded memory;
- any application may stand at any place in a chained bundle, the first included.

## Balances

| Option | Keys at 1,000,000 accounts | Verdict |
|---|---|---|
| Only the ledger keeps balances; every trade is a bundle | 1 million | 35% of traffic would become bundles, against the 6% asked for |
| Every application keeps a key for each account and asset | up to 48 million | 14 GB at the store's budget of 300 bytes a key |
| One record an account, with all assets, in ledger, exchange and lending | 3 million | chosen |

These are counts, not measurements. The choice has a price: an account's record holds its shares of every pool, so the six pools and four assets
are fixed in the rules. An exchange with open listing would need a key for each position.

The other nine keep money in objects (deals, lots, cards), never by account. Each application's state adds up to what the node counts it as
holding, and the tests audit that after every script. A genesis whose holdings differ from an application's books is refused at start.

## Starting a chain without a balance

A first leg must put something in the purse, for whoever sends it. An application without balances has three ways:

- **Lend it** against an obligation. That needs the same application again at the end, so it fits few shapes.
- **Issue a token of its own.** Then every possible last leg must be able to hold every such token.
- **Pay for the operation**, as keeper rewards and sponsored fees do. Chosen: each of the nine has a till, and its open operation may draw a tip of up to 1,000 units.

The tip is the least natural rule here. Nothing limits how often a sender earns one, so a till is in effect a faucet of what sponsors put in it
and the application earned. What users hold in deals, lots, grants and cards is outside the till. A real deployment would gate tips or drop them.

## Borrow, swap and repay

A loan of USD swapped once comes back as EUR. Lending could have accepted the EUR at its own price, which puts the exchange risk on its suppliers;
or taken the repayment from the sender's balance, which leaves the swap's output flowing nowhere. Instead each pair has two pools, and one leg
routes out through one and back through the other, as an arbitrageur would. The sender cannot know the output, so an amount may be the word `all`.

A flash loan does not lower the market's cash. The obvious version does, and then a leg between loan and repayment buys shares of a market that
looks poorer than it is. The node's holdings still bound what can be out at once.

The first draft had no way to end a bundle in a swap: `ledger`, then `exchange` could only deposit, and so never touched the hot pool that the
workload meant it to. Writing the generator showed that, and `sell` was added.

## Whose object is it

Deals, lots, invoices and grants first took serial numbers, and one that held no money was deleted once 4,096 newer existed. Both halves were wrong, and an
attack showed it. A leg returns nothing, so opening and funding a deal meant guessing its number: a key with no money that opened 20 deals a second got 20 of 20 payments.
And "holds no money" is also true of a part-paid invoice once collected, so 256 free bundles erased a debt. We had rejected IDs of the sender's choice, for fear that a payment would reach
whoever had just replaced a draft. That is true only if strangers share one space of IDs.

| ID | Verdict |
|---|---|
| A serial number, handed from leg to leg | Needs results from legs, and still cannot be quoted to a payer beforehand |
| A hash of the creator, a reference and the terms | Safe even if used again, but every client, and a person at the command line, must compute it |
| The creator and a counter for each creator | Never used twice, but a record for each sender for ever, and a sender must know its own counter |
| The creator and a reference of its choice | Chosen |

Only the creator can use such an ID again. That matters where the money can go to somebody else, so `escrow fund` names the payee and the arbiter, and grants are never deleted.
We first deleted a deal when it was collected, having thought only of payments. But a verdict moves money too: a payer could ask for a refund, end that deal ahead of it, and open
another under its ID, which the arbiter's refund then handed to her with another's money in it. Naming the parties would not do, as both deals may have the same. So a funded deal stays.

The same question, "what can run just before this payment?", found three more in the other applications. Rent went to whoever had registered a name as it expired, so `extend`
names the owner. A paid vote could land in the poll's next round, or be wiped in its own, so `vote` names the round, which must end before the next. A liquidator who came second paid in
full for whatever collateral was left, and is now rejected. `docs/reference/applications.md` ends with what remains. We did not limit how fast lending's prices may move: a thief with the
key would only have to wait, and an honest price that lags a crash makes bad debt. That needs several keys.

## Bounded state without iteration

The store is a hashed trie with no range scan, so nothing can be found by age. A name expires, and an object that was never paid into lapses, at a time that its creator
chose. Their keys go round a queue, in which each new one has two examined. The queue only reclaims space, so its speed decides no outcome.

The load's deals, lots and invoices stay open for 10 s, and its payments go to objects that stand from genesis. At 800 new deals a second, about what 30,000 transactions a second bring,
the queue held 9,754 after a minute and 9,756 at every later look, up to two hours of chain time. The old rule kept 4,096.

The queue has a price: creating an object takes 2.3 to 2.5 µs to execute, where it took 0.5, and seven writes where it took three. In one shortened run each of `hot.json`, on 4 validators at
4,000 a second and a busy machine, a validator's CPU for a transaction went from 186 µs in both phases to 189 and 196, and its peak memory from 1,316 to 1,345 MiB.

For a race, a double spend would be the natural test, but it empties the account and makes the next race unwinnable. Races register one new name instead.

## Measured

100,000,000 singles in Tidewater's mix, all from one sender to one target, on the real store, over 1,000 s of chain time: **none rejected**.

| After that run | Start | End |
|---|---|---|
| Ledger balance, USD (45 million singles) | 100,000,000,000 | 97,755,684,000 |
| Exchange balance, USD (25 million) | 100,000,000,000 | 99,981,875,708 |
| Scaled debt, USD (10 million) | 1,000,000,000 | 1,002,652,070 |
| Names kept, of 1,333,267 registered and about 40,000 live | 0 | 50,220 |

The ledger balance falls fastest. At that pace one sender of all traffic, at 100,000 a second, runs dry in about 12 hours. Bundles were tested in thousands, not
millions; by arithmetic one draws 300 units on average, so one sender's balance lasts for 300 million of them.

## A weakness of the load

Amounts of a few hundred against reserves of 10^12 and more are what keep rejections at zero, but they barely move a price. The reserves after a swap depend on
every swap before it; its output seldom does. A proposer that guessed outputs from earlier runs would look better on this load than on a real one.
To exercise that, use `apps.BorrowSwapRepay` with amounts near 10^9.
