# Sharing in catch-up

The patience for a slow peer has since been [replaced](../bugs/history/catch-up-patience.md). A page now has [eight minutes](../bugs/history/replies-on-a-thin-link.md), an application keeps [two landmarks](../bugs/history/liar-spoiled-every-landmark.md),
and a large ABCI segment is [several blocks](../bugs/abci/abci-large-segment.md). The rest stands.

## The problem

An attack on c808963 found five ways in which one party spent what all of them shared, each with a test:

| Shared | Spent by | Effect |
|---|---|---|
| One queue for the serving rate | A peer with 12 tiny requests a second, each charged 16 MB | A validator that came back 976 heights behind was 1,720 behind five minutes later. |
| 16 tokens for chunks | An application that hung in an import | No other application was restored. |
| The backfill's pace | A liar's endless results | 1,087 heights in 60 s, where 1,500 take 14 s. |
| The status "restoring" | An import that nobody could serve | The backfill stood still, and a replay of 3 s began after 2 min 3 s. |
| The node's own pace | A slow application | The node never voted again. |

## Serving

Peers now share each rate equally by bytes (`fair.Rate`). The validator above votes after 5.5 s, and after 5.4 s without the attack.
A fixed bucket for each peer would do as well against one liar, but would give a lone importer a hundredth of the rate.

Pages are copied out of the stored bytes. Before, each request parsed and encoded the whole object, and pushed the node's own out of the caches.
**A request still costs the size of the stored object, not of the page**, because Pebble reads a value whole. The asker alone pays for that.
Storing results in pieces would close the gap, and was not worth a second layout for objects that honest traffic keeps under one page.

An export takes none of the peer's turns at the rate. It has turns by application and a timeout, or one application that hung would end all service to that peer.

## Fetching

- **Each import has four chunks of its own.** A shared pool that evicts would cancel honest work whenever twelve applications are restored together.
- **The pace is charged only for replies that verify.** Junk is then bounded by blame and by two long replies at once from each peer.
- **An import by choice gets 2 s for its first chunk**, and until then leaves no trace. After a failure the replay has at least nine tenths of the time.
  The ledger that was down everywhere is ready after 5 s. Asking peers for their application's height first would need a new request, and two liars among three would defeat it.
- **The backfill yields only while pieces arrive.** An import that nobody serves ends when the backfill has reached the application's height.
- **"Over a third" is now of all the power.** With powers 4, 3, 2, 1 the first validator believed the second alone. A node also believes all that it can ask,
  or a follower with one link would never end its backfill.

## Chunks that cannot be checked

ABCI checks a snapshot only at the end. One liar spoiled 42 imports in a minute, and one false plan could ask for 1 TiB.

| Option | Against it |
|---|---|
| Take everything from one peer, and move on after a failure | Each of 33 liars costs a whole download and a restart of the application, which has lost its state by then. A liar may trickle, or name any size. The node must remember across restarts whom it has tried. |
| The same, with a plan that over a third of the power confirm | It bounds the size, and nothing else. |
| **Over a third of the power confirm each chunk's digest** | Every validator reads the whole snapshot once, within the importer's share of the rate. One honest copy is no longer enough. |

The last was built, and the others only reasoned about. A chunk can then be checked alone, so the rest of catch-up needs no second way: any peer may send it, and a slow one is overtaken.
No false byte reaches the application, which also ends the lie of empty blocks. Equal snapshots were required already, since chunks came from several peers.
Needing a third made it necessary that a restored copy serves its snapshot again, which CometBFT's test application does not do.

## The node no longer waits for its applications

A node that caught up stayed within six heights of each application, waiting up to 1 s a height, so that they shared its one reading of each megablock.
Nobody had measured what that saved. `BenchmarkReplay`, on four cores of a busy machine, in turns:

| Transactions a second | With the wait (c808963's) | Without |
|---|---|---|
| 720 heights of 3,750 | 194,000, 269,000, 249,000 | 219,000, 252,000, 270,000 |
| 200 heights of 30,000, of which memory holds 13 | 422,000, 411,000, 422,000 | 406,000, 384,000, 412,000 |

So it saved at most 4%, and it is gone. A validator with a slow application now votes 0.6 s after its start. A wait of a quarter of the block interval gave 2.2 s in the same test,
and would let one stalled application add 31 ms to each of over a hundred heights. We expected to need some rule, such as waiting for the median application, and were wrong.

## Leases and landmarks

Four hostile peers can hold all four leases of an application. In a test, an import that outlasted the heights that are kept anyway then failed every time.

| Option | Against it |
|---|---|
| A fair pool | Each hostile peer holds just what an honest importer asks for. |
| Leases in turns | A turn must outlast the longest import, and 33 hostile peers come first. |
| The importer joins a lease that exists | The hostile choose those heights, and choose them below its history. |
| **A landmark: one more height, which nobody chooses** | A fifth state in memory, and a wait of up to 4,096 heights. |

The last was built, and the others only reasoned about. An application keeps a landmark only after it has refused a lease, so a quiet network pays nothing.
An importer asks for it only after the newest height has failed, and never waits for it.

## What a second look found

- **A liar could drip.** The state of an application that is down everywhere does not change, so a liar can serve true chunks of it at any height, and no honest peer overtakes it.
  At four chunks a minute it held up every validator's replay, for hours if the state has a gigabyte. An import by choice now ends when the replay would have.
- **A full ABCI block was one chunk of 31 MiB**, which no node can send, and every import needs the blocks since the snapshot. A block now goes in parts.
  To cap a block at 16 MiB would have been less code, but would let a proposer have honest transactions rejected.
- **The plan of an ABCI export, 140 bytes, took 133 MiB to make** at the height of a full block, and the peer paid only for the 140. The journal now keeps each block's hash and size apart from its content.
- **Each peer had four reads, and all of them together had no bound.** A read is charged afterwards, so 33 peers began 132 at once, each of which may hold 27 MB. Eight now run at each rate.
- **A minute bounded a whole reply.** Beside 33 hostile peers, the seven pages of the largest results take 67 s of a share, so no backfill could pass them. The minute now bounds a page.

## Full cuts

A faulty third can commit a cut of 32 MB at each of its turns, and use up its shares at every server. A node fetched such a cut whole, from one of eight neighbours, three heights ahead.
We staged it in simulated time: 100 validators 80 ms apart, 90 heights that the chain commits in 12.6 s, and a thirty-fourth of each server's rate. The figures are seconds to fetch them, by what the faulty do when they are asked.

| Design | Serve | Lie | Stall | Dawdle |
|---|---|---|---|---|
| One peer for each cut (one run) | 285 to 1,612 over the four | | | |
| Eight stripes, from any validator, 9 heights ahead (one run) | 4.7 | 11.7 | 13 | 13 |
| And 24 heights ahead, into the log, with slow peers passed over (12 runs) | 4.6 to 6.9 | 8.8 to 18 | 9.9 to over 60 | 7.4 to 9.5 |
| **And every request goes to the peer that should answer soonest** (12 runs) | 3.4 to 4.0 | 5.4 to 7.5 | 5.5 to 7.2 | 5.3 to 6.3 |

- **A batch can be verified only after its successor.** So pages now run from the tip backwards, which makes a lone page verifiable at once, and lets the log supply what lies behind it.
  Stripes are held on their senders' word until the walk reaches them, and a false one names its sender. A list of digests from one peer would have been simpler, but a mismatch would not say who lied.
- **Stripes are dealt at random.** The asker knows no sizes, and a proposer could put all the bytes into any fixed stripe.
- **Our wrong guess** was that only the stripes had to leave the neighbours. Certificates then waited behind pages there, which lengthened the usual time, and with it the patience for a peer that stalls.
- **A fixed bound on a slow call was wrong too.** With 240 ms to move a page, every honest peer was passed over, and the 90 heights took 57 s. One that grew with the bytes only moved that cliff, and [there is now none](../bugs/history/catch-up-slow-connections.md). The last row is from before both.
- **The backfill does not use stripes**, since its pace may be charged only for what is verified. A height that fits in a page is still one request to a neighbour.

## A peer that answers ever later

This section is of two rules that [have been replaced](../bugs/history/catch-up-patience.md). A request went to a second peer once it had taken four times as long as was usual, and "usual" was a mean over all replies.
So one peer of three could answer truly, each time just within that patience, and raise it without end. It was never overtaken, and so never blamed. In simulated time it took a node from 1,000 heights behind to over 2,000 in four minutes.

| Patience goes by | |
|---|---|
| The mean, with each reply counted as little more than the usual | On paper. A node on a slow link would ask twice for a hundred replies before it had learnt. |
| The median peer | On paper. Most of a node's eight neighbours can be faulty. |
| **The quickest of the peers that served the last 64 replies** | The node is back in about 7 s, against 1.7 s without the attack. |

A slow link of the node's own slows every peer, so it still raises the patience.

**That was half a cure.** We knew that a faulty peer could hold the patience at its least, 500 ms, by serving only small heights, and guessed that this would cost a few requests. On a thin link it costs the return.
These are from the test that `538dc36` adds, in simulated time, with a model of the link and no snapshots. The node begins 500 heights behind, and a thin link carries twice the chain's rate.

| | The mean | The quickest peer |
|---|---|---|
| A thin link, and nine honest peers | Back in 48 to 52 s | 63 to 80 s |
| A thin link, and one of the nine serves only small heights | Back in 50 s | **1,450 behind after three minutes** |
| 7 of 25 validators answer ever later | **2,050 behind** | Back in 4 s |
| 8 do, and they are all of the node's neighbours | **2,050 behind** | **2,030 behind** |

No timer can tell a request that is held from a link that is full. An idle peer can, and with that rule the node is back in all four cases.
