# Polls: taking withheld data out of the round

One complaint is no longer enough to put a lane in doubt, and a poll now waits only for complainers that are needed: see [doubt](doubt.md). The rest stands.

## The problem

On 100 validators, a third that sent its batches to only some gave a p99 of 14.5 s, against a limit of 1.5. A batch stayed in the cuts until over a third of the power lacked it,
and the faulty kept just under that. So honest proposers named batches that many voters had to fetch, all from the proposer, while the round's clock ran. A slow height piled up more for the next.

It is worse while the faulty do not vote, since a quorum then needs every honest validator, and one victim is enough. At four validators a height took 276 ms instead of 122.
Letting one complaint keep a batch out gave 103 heights instead of 41, but then one liar can silence any lane.

## The rule

A validator that has had to fetch a batch complains of its lane. One complaint puts the lane in doubt. A validator that will propose within four heights **polls** everyone about each new
batch of a doubted lane: "Do you hold this?" Whoever does not says so, and fetches it from other peers, outside any round. The batch is **cleared** for that proposer's cuts when

1. more than two thirds of the power hold it, and
2. those who complain of the lane hold it too, or one more round trip has passed. The poll measures that round trip itself.

The honest validators are a quorum and hold an honest lane's batches. So liars can only make it wait out the second round trip. A batch that is cleared is held by over a third
that are honest, and every other honest voter has had a round trip to get it. Nobody has to tell a liar from a victim, which cannot be done.

Only the dozen validators that are about to propose ask, so the messages grow as validators times lanes. Reports used to carry tips from everyone to everyone. They are now a list of lanes.

Three smaller rules keep the *first* fetch of an attack small. Each came from a run or from working out an attack.

| Rule | Without it |
|---|---|
| A cut takes only a **window** of a lane on trust: half a second of its share at capacity. | A lane gives its whole credit to the next proposer alone, which is 4 MB for each of 66 voters. |
| A batch that no cut has named for 400 ms is polled, though it stays trusted. ([Later](doubt.md#an-ambush) also a named one, after 800 ms.) | An attack that begins with failed rounds goes unnoticed while its batches pile up. Among 16, 2 runs of 15 then had under 30 heights in 8 s, instead of about 50. With the rule, none of 9 had under 48. |
| A voter that has fetched over a window of one cut complains of every lane for 5 s. | Lanes take turns, three at a time, and each turn fails an honest round: 11 in a term, by arithmetic. Now it is one. |

## Options

The figures are from `TestSiegeFigures`: whole nodes in fake time, 80 ms apart, with 6 MB a second in the lanes and uplinks of 1 Gbit/s. Computing is free, and TCP has no slow start.
Each is one run of 8 s, and times are from the sending of a batch until it is ordered. In the attack a scattered third gives its batches to a half, to one, to two thirds and to a third of the others.
It does not vote, serves nothing, and claims to hold everything. These runs had 31 validators, and proposers by rotation with a bench.

| A batch is cut | Calm: median, p99 | Attack: heights | Its p99 | Verifications that waited for data | Faulty lanes' batches never ordered | p99 if liars complain of every lane |
|---|---|---|---|---|---|---|
| Unless over a third lacks it, as before | 260, 321 ms | 54 | 593 ms | 4.9% | 760 | 321 ms |
| When over a third holds it, as in Autobahn | 366, 447 ms | 29 | 1,953 ms | 15.4% | 600 | 447 ms |
| When a quorum holds it, as in Narwhal | 366, 447 ms | 55 | 608 ms | 4.3% | 800 | 447 ms |
| **On trust, or else after a poll** | **260, 321 ms** | 56 | 601 ms | **2.1%** | **0** | 527 ms |

The two certificates are polls of every batch, with no fetching before the cut. That is commit fa4e78a with its switch on, and for Autobahn a lower threshold. It flatters them: there the owner
collects signatures and sends them on, which is three trips instead of two, and every validator checks a certificate for each of 2,000 batches a second.

A certificate says that data *can* be had. That is enough in those systems, because they vote on digests and execute later. Our voters execute before they vote, so what matters is that they
*have* it. A quorum of holders may include the whole faulty third, and leave a third of the honest to fetch in the round. So certificates cost every calm transaction 106 ms, and do not remove the fetch.

| Not built | Why |
|---|---|
| Weigh complaints against the power that has lately voted | The faulty choose when to vote, and to whom. Any threshold is one that they can stay under. |
| Everyone tells everyone its tips of doubted lanes | Validators squared times lanes. |
| The proposer pushes doubted batches to those who complain | No delay at all, but 33 liars would have it send 200 MB a second. |
| Each notice also names what the *next* cut may take | It needs no forecast of proposers. But a faulty proposer can tell the next one alone, and a batch must wait for two honest proposers. |

## At 100 validators

Here the faulty also withhold their proposals and votes, as in `trial`.

| Lanes | Proposers | Heights in 8 s | Median | p99 | Verifications that waited | Faulty lanes' median |
|---|---|---|---|---|---|---|
| As before | Bench | 34 | 394 ms | 2,667 ms | 4.1% | 3,293 ms |
| Polls | Bench | 29 | 505 ms | 3,389 ms | 1.7% | 1,003 ms |
| As before | By lot | 34 | 447 ms | 2,151 ms | 6.9% | 2,438 ms |
| Polls | By lot | 50 | 435 ms | 909 ms | 0.9% | 968 ms |

Neither change is enough alone. Under the bench, runs of faulty proposers set the p99, and polls only added their two round trips. By lot those runs are cheap, and the fetches are what is left.

A third that skips one validator and floods every server with empty requests made a height take 1.1 s. It now takes 144 ms, the same as when nobody is skipped.

Honest trouble gains too, since a slow link withholds as well as a liar does. Among 16, of which four sent 200 ms late and lost 2% of their packets, three runs each gave 39 or 40 heights before, and 57 to 62 with polls.
The median fell from 525 ms to between 306 and 334. That was a patch to the test's network, which is not kept.

## What an attack on the polls found

A poll lets a validator make others work, and the first version trusted it too far. The tests are in `hostile_test.go` and the engine's `jam_test.go`. The last row comes from a profile, and has no test.

| A faulty coming proposer | Result | Cure |
|---|---|---|
| Polls every 3.6 ms, so that each prefetch claims a batch and is ended by the next. All fetches shared their claims. | The round's own fetch was never sent. One traitor of four halted the chain, in fake time, where its timing is perfect. | A round's fetch heeds only claims for the same proposer. A prefetch heeds the others for one hedge. |
| Feeds new batches while no height commits. | The log is pruned by height, so the disk filled at 32 MB a second. | One cut's bytes for each poller, until the next height. |
| Names batches that are in the log and not in memory. | Reading and parsing them was not charged, so a request of 35 bytes cost 1 MB of work, without limit. | It is charged like a fetch. |
| Feeds small transactions. | 97,000 signatures a second, ahead of the lanes'. | Each counts as 1 kB more. |
| Is one of a dozen that each name 2,048 batches that do not exist. | Every wave swept all claims, which held the lanes' lock for 1.5 s of 2. | They are swept every 400 ms. In the siege `invent` at 31 validators, such polls cost no height. |

Two waits also grew without a bound. A poll that began in an outage took the outage for its round trip. And a fetch paused for a quarter of its age after each request, so that each faulty
peer *multiplied* its time. Honest holders complain of the lane and so were asked last, and 33 dawdlers kept a valid block's data away for 9 minutes. The pause now stops at 2 s, and from that age
a fetch picks peers by chance. That took 2.5 s, and 41 s with every honest peer blamed.

We kept shared claims among prefetches because a dozen proposers poll the same batch at once. Verifying nothing until a cut names it would have closed two of the rows, but puts the work back into the round.

Polls of batches that do not exist also ran up the *victim's* debt at honest servers, and its fetch for a round queued behind them. By arithmetic we had put that at 2 s. With 99 victims at one server,
in fake time, a vote took 9.7 s. A flag in the request would have parted the debts, but not the mesh's room, in which a fetch counts as 8 MB of 12. So prefetches have a topic of their own, with a
smaller limit and a rate of its own, and half of a link's calls. The vote now takes its one round trip. The price is that peers can draw 64 MB a second from a node, and not 32.

A poller could also steer blame. One invented batch in each honest lane left only the faulty to take hand-offs, and an honest server that was late because of the victim's debt was taken for silent.
So a missing batch is now only reported, and a peer that is overtaken in a prefetch is asked last and no more. We tried not blaming it at all, which raised the p99 of `vouch` among 13 from 440 to 485 ms,
and having only prefetches avoid it, which left 2.7% of verifications among seven waiting for data, and not 1.9%. A validator that withholds may thus get hand-offs, which then wait for a poll like the rest of its lane.

On 100 real machines at 7a313e5, `withhold` in `scattered.json` had a p99 of 3,240 ms, against 4,800 before and a limit of 1,500. Data was no longer the main cost: in 25 s, only two proposals
were refused for want of batches by eight voters or more. That build also dropped some passes of absent proposers. With that mended, 28 real validators gave 1,175 ms. Each is one run.

On those 100 machines, 95 s without faulty validators brought no complaint and no fetch at either of two validators. Each polled about 25 batches in all.

## What it costs, and what is left

- **One liar can have every lane cut about 200 ms later**, for as long as it likes. Before, a third could not. That is the price of believing a single victim.
- The first cut of an attack is still fetched from its proposer, and at 100 validators that failed the round. The faulty can repeat it every 5 s. Lanes that take turns with small batches cost a height one round trip.
- A proposer that was not foreseen, such as the third of a height, has polled nothing. It leaves doubted lanes out, so they wait one more height. That was 3 heights of the 50 above, at most.
- A faulty poller can put off a prefetch by one hedge, about two round trips. A batch that is cut within that time is fetched in the round.
- A poll needs a quorum. If one validator is down *and* a third answers no poll, doubted lanes are not cut, though that third could as well stop the chain by not voting.
- A doubted lane moves one window in two round trips. At 80 ms that is over twice its share at capacity; at 250 ms it is about that share.

## Wrong guesses

- That a slow round was the proposer's bandwidth and nothing else. In fake time the old rule looked almost harmless at first, because a notice goes out a round trip before its proposal, and hides one small fetch.
- That a node could serve fetches at the speed of its link. A batch that only one honest validator holds sends everyone to that one, just before its turn. Liars can do the same by simply asking.
  It now serves 32 MB a second, and each reply is paid for before it leaves.
- That one request to a likely peer was enough for a prefetch. A silent or empty answer costs more than the complainers' round trip, so until some peer has helped, the poller is asked too.
  And that round trip first ran from the first answers, so it could be over before anyone honest but the poller had the batch. The tables above are from before both changes; after them, the last row at 100 had 50 heights and a p99 of 939 ms.
- That any prefetch should make the others wait. One for a faulty poller asks that poller and a peer at random, and if both were silent the honest poller's came a hedge late. Now only a request to a
  peer that has helped does. Among seven, at least 33 runs of 42 had a vote wait for data after the attack's first cut, and then 1 of 56.
- That every claim has a request behind it. A prefetch that could ask nobody kept its poller's others from the batch for a hedge. Giving that claim up took the p99 of `invent` among 13 from 421 to 377 ms, as medians of ten runs.
- That a proposer could always trust its own lane. If others complain of it, they lack its batches, whatever the reason.
- That the test could scale batches down and count their bytes twenty times on the wire. The lanes' own limits then meant nothing.
