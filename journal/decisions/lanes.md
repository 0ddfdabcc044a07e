# Lanes: gaps, reports, credit and hand-offs

[Polls](polls.md) have since replaced the rules under [Reports](#reports), and verification now runs [in spare time](spare-time.md).
Credit also [counts a transaction's legs](../bugs/lanes/weight-of-many-legs.md), and a lane is [sent again at most once a second](../bugs/lanes/lane-sent-again-without-limit.md). The rest stands.

## Gaps

A lane is a hash chain, and the obvious receiver accepts batch n+1 only after batch n. Then every lost message,
restart and fork needs a repair protocol, and a fault in that protocol wedges a lane.

A cut names runs by tip and count, and ordering a batch twice is harmless. So a receiver needs no chain at all. It
holds whatever came, and cuts up to four unbroken pieces of it. What is missing is the owner's problem. It sends its
unordered batches to a peer whose link comes back. When cuts have passed one over for three heights or two seconds, whichever is longer,
it reminds everyone of their digests, and sends what a peer says it lacks. A validator that jumped to a snapshot, and never learnt
what was ordered, batches its transactions anew.

At first the owner sent the batches themselves every two seconds, and batched their transactions anew every sixteen. With [polls](polls.md) that could collapse a slow link for good.
The simulation found it (seed 1035256): the honest were just a quorum, and one link between them had a backlog. Polls waited behind it, so cuts were empty, so heights were quick, so everything was sent again.
Copies were most of the link's bytes, and no transaction applied in 230 s, though new traffic needed a third of it. Now no byte is sent twice unless a link was lost or its receiver asks.

## Reports

| Option | Cost when nobody cheats | When a lane withholds |
|---|---|---|
| Cut where two thirds report the data | A report's trip on every transaction | Nothing |
| Own tips; every batch carries all lanes' tips | 100 tips of 10 bytes on a 4 KB batch, by arithmetic | See below |
| **Own tips; report only lanes that someone complains of** | No bytes and no delay | One fetch in 15 s |

Our first plan was that a proposer falls back to reported tips for lanes that have caused fetches. But those who fetch
and those who hold the data are different validators. The one who got the withheld batch never fetches, and would
go on proposing it. The suspicion has to travel, and once it does, tips are needed only for the suspected lanes.

A lane is doubted when over a third of the power complains, so liars cannot frame one by complaining. A lying
proposer can, by inventing a batch for it that all must fetch. That costs the lane a report's trip for 15 s.
Doubt used to lapse while a lane went on withholding; see [probation.md](probation.md). Since [blame.md](blame.md), only those who complain report, and for 5 s.
[Polls](polls.md) have since replaced the tips in reports, and the third.

## Credit

Credit is a closed loop: it comes back when a cut is decided, so a network that is slow admits less. All lanes
together may hold two seconds of 100,000 transactions a second, and less in a flood. At first it was the block interval plus
300 ms, to which the figures below belong; [block-interval.md](block-interval.md) and [probation.md](probation.md) say why it grew.

An equal split would refuse traffic that enters through one of four validators: 30,000 a second needs 39,000
unordered, and a quarter is 32,500. So a lane always has its share, and up to four shares while the others leave
room. Credit counts a transaction as at least 256 bytes, since a small one costs as much CPU.

One run of the flood in `workloads/overload.json`: 4 validators of 4 cores, 100,000 accounts, an 80 ms round trip,
150,000 a second offered, 5% of it invalid. Other work ran on the same cores, and a standard-library verification
took 78 µs. Answers were not yet checked against the model.

| Receipts a second | Block interval | Longest gap | No answer and no refusal | Peak memory |
|---|---|---|---|---|
| 65,381 | 1,111 ms | 1,492 ms | none | 3.0 GiB |

What was admitted took about 2 s at the median. A smaller capacity would shorten that, and would refuse
steady loads that the machine can carry. No other value was tried.

Credit is first come, first served within a validator. Fairness among its clients is the API's job.

## Hand-offs

A validator that is sent 3,000 transactions a second would send 76 MB/s to 99 peers. Past a quarter over its share of the capacity,
which is about 30 MB/s of sending at any network size, it hands transactions to lanes with room. With fewer than eight validators it never does.

A call with verdicts would put a round trip before the client's answer, and a liar would say yes anyway. So the
gateway verifies, answers, and sends a plain message. It watches the cuts, takes back what is not ordered in time,
and avoids that taker for 30 s. Verifying first is free, since it would verify the same bytes in the taker's batch.
This is tested with eight validators. Its latency and bandwidth at 100 have not been measured.

## The period

A validator sends a batch at most every half millisecond times the number of validators, and no oftener than every 5 ms. That is 8 ms
for 16 and 50 ms for 100, and 2,000 messages a second at most. A transaction that finds the lane idle leaves at once. The period was also
held to a quarter of the block interval, which with short blocks would have made 3,200 messages a second at 100 validators. It no longer is.

Verification does not yield to execution. Go has no priorities, and a thread with a lower one can hold the lanes' lock or
delay a collection while others run. We did not try it: with a third faulty at 45,000 a second, the signatures that waited at a decision were mostly
under a group's worth.

## What went wrong

- A taker admitted hand-offs up to its whole credit, and any validator could pass on submissions as a follower does. So one validator could
  keep every honest lane full of replays. Hand-offs now stop at three quarters of a lane's share. Found by reading, and shown by a test.
- Batches and transcripts share a log, and a batch in the log counts as verified. A proposer could have named a
  batch with a bad signature as its transcript, and then in a cut. A transcript is now parsed before it is logged.
- A peer that had been slow once was asked again only one time in 32. When it alone had the data, a test's fetch took
  12 s. Every fourth wave of requests now ignores reputations.
- The lanes first had their own bulk fetch of decided data, by digest. Catching up by height does that job, so it was removed.
