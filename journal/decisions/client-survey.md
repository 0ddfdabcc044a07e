# How a client learns that a transaction is lost

## The problem

In `withhold` 3 to 5% of the transactions were admitted by a faulty validator and had to be sent again, and anything over 1% is the p99. The client knew only one sign of a loss: later
transactions [overtook](client-routing.md) it. That needs a height, and the same validators stall the heights. So a lost transaction waited out one stall to be noticed and another to be ordered,
and until then its validator kept its full share. A validator that delivered by fits won its share back within a second.

## Options

| Option | |
|---|---|
| Ask one other validator about each transaction | A third of the answers are lies. That is a hedge for every third request, which is all that a client may spend, and it blames honest validators. Not built. |
| Leave a lane that the validators doubt | A proposer can have an honest lane doubted, by inventing a batch for it. And a lane that sends to one peer causes no fetch, so nobody doubts it. Not built. |
| Ask everyone about a sample, and believe more than a third | The rule of lapses. But a lapse is a fact, and "I lack it" is also true of a slow honest node. With a lying third and a slow tenth in the model, **95%** of the traffic went to those, who were 44% of the near nodes. |
| **Ask everyone about a sample, and believe more than half** | They get their 44%. This was built. |

The two thresholds differ by one digit in `router.probed`, and `TestALyingThirdCannotTurnTheClientFromHonestNodes` fails with the lower.

The question rides on the probes, which went to every node anyway, and now do so four times a second in place of one. A node answers from an index of its unordered batches, which costs it 45 ns a transaction.
The index leaves out restricted lanes, whose owners have sent an invalid batch. Nobody can pin that on another, so "the others doubt its lane" needs no question of its own.

## Figures

The client's model, in fake time: 100 nodes unless it says otherwise, 1,000 tx/s for 25 s, the median of three seeds. Faulty nodes lie in every survey. A *fickle* node swallows for 4 s in every 8.
Each cell is the p99 in ms, and the attempts for each request.

| | Before | After |
|---|---|---|
| **A steady chain** | 360, 1.000 | 360, 1.000 |
| a third swallows | 790, 1.014 | 440, 1.010 |
| the only near one of four swallows | 1,110, 1.024 | 670, 1.018 |
| the only near one of four is paused | 570, 1.010 | 440, 1.008 |
| a third hides receipts | 520, 1.011 | 430, 1.010 |
| a third refuses | 530, 1.016 | 560, 1.017 |
| **The chain stops for 600 ms in every 2 s** | 990, 1.000 | 990, 1.000 |
| a third swallows | 1,030, 1.019 | 1,000, 1.011 |
| a third is fickle | 1,180, 1.036 | 1,000, 1.022 |
| every near one is fickle | 1,320, 1.047 | 1,080, 1.024 |
| two of seven are fickle | 1,370, 1.068 | 990, 1.013 |

With no height at all for 4 s and a third swallowing, the first height settled 65% of what was waiting. It now settles over 99.9%.
The first row of the faults flatters: 1.0% of its requests are hedged, so its p99 is at the edge of them.

Real nodes on one crowded machine, `bad-day.json` with 7 validators at 1,500 tx/s, two runs each, alternately:

| p99 in ms | `withhold` | `inject` | `lie` | `after` | Probes a second |
|---|---|---|---|---|---|
| Before | 855, 975 | 525, 565 | 426, 404 | 432, 428 | 28 |
| After | 835, 805 | 412, 474 | 384, 366 | 368, 366 | 108 |

No phase took over 1.03 attempts a request. `after` gained about as much as the faults did, so these runs show no harm, and little else. Small networks hide the cost of withholding.

A run of the other phases, with the machine's load average near 80, missed 800 ms in `local` (1,000), `paused` (1,055) and `rebooting` (840). Both clients were then run side by side, at a load of over 100, and
both missed `local`, `paused` and `waking` by seconds, the old one by more. So those phases have yet to be measured. In `no_quorum` the attempts rose from 1.02 to 1.26, since what the smaller side admits is lost by this rule.

## Fewer rules

The client had 24 durations, and has 11. Three ways to find that a node is silent became one: its probe is overdue. Hedges, scouts and fixed retries had three ways to choose a node, and now all take the best of five draws.
Guesses lost their own share of the hedges, and lookups their own way to ask around. The code is no shorter, since surveys and the defences below took the room.

Each of the larger rules was taken out in turn, to see whether surveys had made it idle:

| Without | |
|---|---|
| overtaking | A third hides receipts: 3,600 ms. A survey finds those transactions held. |
| scouts | Every near one hides receipts: 3,590 ms, for 830. |
| the 4 s in which a loser earns nothing | Two of seven are fickle: 1.054 attempts, for 1.013. |
| a penalty and hedges of their own for bundles | A surge of refused bundles drives singles to far nodes, and takes their hedges. |

The price of the five draws is paid by reads in the first second of a fault: with a third answering late their p99 is about 465 ms, and was 100 to 390. With eight draws it was 305,
but too few hedges went far when every near node refused: 1,850 ms, for 890.

## A lane that is doubted

One complaint has a lane polled before it is cut, some 210 ms later. So liars can complain of honest lanes alone, and have their own transactions overtake. In the model that raised their share
from 36% to 45%, at 1.08 attempts a request. An attempt is now overtaken only after a block interval and 50 ms, where it was 100 ms, and no request is hedged. A hidden receipt is fetched 75 ms later for it.
The tables above are from before this change, which moved the p99 of "a third swallows" to 510 ms in one seed, and no other row by more than 10. Where heights are much slower than the block interval, some of the attack is left.

## Refusals with a time

A node that refuses a bundle for want of room says when to come back. A liar would say an hour, so the client believes 250 ms at first, and twice as much with each try.
With four bundles in five refused for 10 s and told to wait 5 s, each was sent 2.0 times during the surge, where it had been 2.3. Most of the restraint was there before, since a retry within 3 s must be earned.

## The nearest node

A near liar could freeze a client, by answering each read at the height that the client had seen. Believing the heights in the probes from a third of the power would work only as often as there are surveys.
A certificate needs no third, so the client asks one node after another for its newest, one a second. The same height tells a follower that its stream is holding it back.

The liar could also have the client dial for every call, by allowing no streams. Two settings of Go's transport looked like the cure. `MaxConnsPerHost` forgets a connection that is full, and 1,120 stayed open.
`StrictMaxConcurrentRequests` passed that test, and then hung for good with 2,500 reads at once. So the client counts its connections itself.

A liar's megablock can still cost about 1 GiB. An honest one may have 256 MiB, no manifest states its size, and Connect holds a reply whole before it is decoded. A smaller bound needs megablocks in parts, which is a change to the API.

## What is still weak

- A survey needs as many requests as there are nodes, so a quiet client still waits a second for its guess.
- A validator that drops one transaction in fifty is rarely sampled, and is found by overtaking as before.
- A batch that reaches the liars and a sixth of the power passes for held.
- So does one that its owner buries. A cut takes four pieces of a lane, and four new strays a height kept a valid batch out for all of 200 heights. It is found by overtaking, like a hidden receipt.
- A validator that hands transactions off, above 1,250 a second at 100 validators, answers for the lane that took them.
- A transaction that is refused until it expires is sent to every node, to learn that it has lapsed.
