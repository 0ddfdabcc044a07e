# Where a client sends, and when it sends again

[Surveys](client-survey.md) have since replaced some of these rules, and [docs/use/client.md](../../docs/use/client.md) has those that hold now.

## The problem

With a third of 100 validators paused the p99 was 3.7 s, while heights took 227 ms. The client drew validators evenly, waited 3 s for any that let it down, and
after 10 s tested each again with real requests. Even entry also cost every calm request two trips that a near validator would save.

## Where

| Option | |
|---|---|
| Evenly over all | Kept for a request that names its entry. Three quarters of the requests cross a region twice. |
| The nearest few | 7,500 tx/s would need six lanes of 1,250, and a faulty validator can make itself the nearest. |
| By the measured time of receipts | Cannot be faked, but the wait for the next block spreads it over 140 ms, against the 80 ms to be found, and it measures only where real traffic is sent. Not tried. |
| **By probes, weighted by conduct** | This was built. |

A probe is a status call. It gives the round trip, and says whether the node is behind. The *near* nodes are the quickest eighth by weight, and all within 25 ms of them.
A node's weight is 2<sup>-doubt</sup>. A request that it lets down adds 2, up to 8; a success takes off a quarter; and one unit is forgotten every 4 s.
So one rule does three jobs: it spreads over a region, starves a node that answers probes and swallows requests, and widens the circle when the near nodes fail together.

A silent node gets nothing until it answers a probe. A swallower answers probes, so only real requests can show that it has mended: it keeps a 256th of its share, and those are hedged like any.
This replaced the times of the last failure, and the recall that worked only once a request was stranded.

## When

A fixed early retry, say at 700 ms, doubles the load in every stall, and is still late when nothing is wrong but one node. So the client asks what the *other* requests are doing,
as TCP's RACK does. An attempt is *overtaken* once a transaction that was sent 100 ms later has settled, and a grace has passed for the receipts of the same height. That is kept for each
application, so one that hangs makes nobody look guilty. In a stall nothing overtakes, so nothing is hedged but a few guesses, and an admitted transaction is not sent again until heights commit.

Hedges on evidence earn 0.3 for each request, and guesses 0.02. The budgets are apart, or a stall would spend what the fault after it needs.

## Figures

`bad-day.json` on one crowded machine: 7 validators, 2,000 tx/s, one run each. The even run had fewer phases, and a node that was a few commits older. The p99s are in ms.

| Phase | Even: p99 | Its reads | Attempts | Shipped: p99 | Its reads | Attempts |
|---|---|---|---|---|---|---|
| `warmup` | 448 | 166 | 1.001 | 360 | 84 | 1.001 |
| `local` | 1,280 | 1,005 | 1.006 | 600 | 165 | 1.004 |
| `paused` | 3,440 | 3,100 | 1.037 | 446 | 84 | 1.002 |
| `no_quorum` | | 167 | 2.418 | | 86 | 1.022 |
| `withhold` | 4,440 | 175 | 1.256 | **1,830** | 104 | 1.036 |
| `inject` | 4,240 | 680 | 1.281 | 1,340 | 104 | 1.020 |
| `lie` | 3,420 | 3,100 | 1.165 | 458 | 86 | 1.001 |
| `after` | 452 | 166 | 1.001 | 434 | 91 | 1.001 |

The shipped client met every limit but that of `withhold`, 1,500 ms, and no phase took over 1.07 attempts. In `withhold` no receipt at all came for 1.5 s, and later for 0.5 to 0.8 s four times.
A lost transaction is found only once the chain moves, so its hedge comes on top of such a stall. `lie` flatters the client: the liars also halve the height in their status, which ranks them last.

## What failed

The client's tests run it whole, in fake time, against a model of 100 nodes whose calm p99 is 360 ms. With a third paused, swallowing, hiding receipts or refusing, the p99 over 25 s is
360, about 800, 520 and 540 ms, at 1.02 attempts a request or fewer. The model found three mistakes:

- **A hedge always went to the nearest node that was left.** When all 25 near ones refused, nobody ever did better, so nobody was blamed: the p99 was 25.8 s, at 5.8 attempts. Now every third
  attempt goes beyond the near nodes, and `OVERLOADED` counts against a node at once. That gives 440 ms, or up to 1.6 s if they blame the application.
- **Scouts were drawn at random.** One submission in 127 goes far, because if all near nodes swallow, nothing else can overtake. At random, the p99 of that case ranged from 1.1 to 1.8 s. In turn, it is 1.1 s.
- **A success took off an eighth of the doubt.** Ten seconds after the near nodes had mended, 8% of the traffic still went far.

## What is still weak

A near validator that delays every receipt by less than about 200 ms is never overtaken, and keeps its share. A client with few requests has nothing to compare them with, so it hedges
only after 1 s, and forgets a swallower in half a minute. The waits suit batches that leave every 50 ms; with several hundred validators they would have to grow.
