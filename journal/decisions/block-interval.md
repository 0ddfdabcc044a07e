# The default block interval, and how much lanes may hold

## The problem

With one-second blocks the p99 at 30,000 tx/s was 1,570 ms, and 1,000 ms of that was waiting for the next cut. Shorter
blocks must help until consensus cannot keep the pace, and must cost something.

## Options

100 validators on four-core virtual machines, 80 ms apart, `workloads/steady.json`, 30 s each but for the first. All passed.

| `block_interval` | Real period | p50 | p99 | CPU a transaction | One stdlib verification |
|---|---|---|---|---|---|
| 1 s (the first version, 60 s) | 1,000 ms | 1,000 ms | 1,570 ms | 36.9 µs | 47.9 µs |
| **250 ms** | 248 ms | 472 ms | **655 ms** | 44.8 µs | 50 µs |
| 200 ms | 214 ms | 452 ms | 650 ms | 45.6 µs | 51 µs |
| 100 ms | 246 ms | 488 ms | 790 ms | 48.4 µs | |

A height needs about 215 ms: 67 to build, 40 to send, and 105 for two rounds of votes. Below that the interval buys nothing.
We guessed that 100 ms would be a little better than 200, with heights back to back. It was worse. A lane's batches then
come twice as often, which doubles the messages, and no idle time is left to absorb a slow height; we did not separate the two.

Over the full five minutes, later and on slower machines, 250 ms gave a p99 of 760 ms.

250 ms became the default, until [early builds](early-build.md) made it 125. It leaves a little slack, and costs:

- a fifth more CPU, from smaller groups of signatures, less sharing among a block's writes, and four times the votes;
- more heights in memory, since reads now reach 30 s back and not just 64 heights;
- a larger share of time lost to a failed round, which takes as long as ever.

`dev` keeps one-second blocks, which a person can follow and a laptop can run 100 of.

## The credit of the lanes

The last cost showed a mistake. Lanes could hold what arrives at capacity in one interval plus 300 ms, the same figure
limited a cut, and each failed round halved the cut. That is right for a flood, and wrong for faults.
`workloads/byzantine.json` on 16 validators at 45,000 tx/s **failed**, with one-second blocks: in `withhold` the p99 was
56 s against a limit of 16, and 4 million submissions were refused while cuts went half empty. Three things added up:

1. Batches of withholding lanes could not be cut, and still used up the credit that all lanes share.
2. What arrived during a failed round did not fit, and was refused.
3. The round after it took only half a cut, although the fault was the proposer's and not the data's.

Now a batch that three cuts have passed by counts only against its own lane. Lanes hold at least 1.4 s at capacity,
whatever the interval. Cuts shrink only from the third round. More credit than that would make the wait under a flood
longer than a client's 3 s, and its retries would fill the cuts.

Then honest proposals of 90,000 transactions failed for want of the slowest honest vote, since with a third faulty
every other vote is needed. A verifier's wait now grows with the megablock. The same run after each step, in ms:

| 16 validators, 45,000 tx/s | `withhold` p99 (limit 16,000) | `inject` p99 (limit 8,000) |
|---|---|---|
| At first, 1 s blocks | 56,500 | 43,800 |
| With the new credit, 1 s blocks | 31,600 | 17,200 |
| The same, 250 ms blocks | 25,600 | 12,400 |
| And the longer wait, two runs | **17,600 and 17,200** | 5,750 and 7,400 |

**It still missed at that rate**, and passed at 36,000. We blamed lanes that withhold from just too few peers to be doubted.
That was a wrong guess: [probation.md](probation.md) has the causes, and the credit as it is now.

## Since then

A height no longer waits for its build, and takes 130 to 140 ms. The default is 125 ms, just under that, so validators 80 ms apart go as fast
as their votes, and nearer ones do not spend their CPU on tiny blocks. On 100 validators it gives a p99 of 510 ms for 44.8 µs a transaction,
against 1,450 ms for 31.7 µs with one-second blocks. A lane's batch period now follows the number of validators, and hardly the interval.

With [three heights in flight](tentative-heights.md) we made 50 ms the default. A proposer that has nothing to order or settle waits until 125 ms have passed, so an idle chain stores no more than it did.
The window stays a minute, which is then 1,200 heights. [The cost of a height](cost-of-a-height.md) has what twenty a second take.

We took that default back. [On 100 machines](../runs/heights-in-flight-on-100-machines.md) the heights took 112 ms all the same, and the calm p99 was 530 ms against 418 with an interval of 125.
At 50 ms [a return over slow links](../bugs/consensus/return-over-slow-links-at-short-heights.md) can also fail to end, and [starved voters](../runs/starved-voters.md) fare worse. It can be the default once those are mended and it wins among 100.

It is the default again, with [another rule for the pace](pace.md). The return that never ended had another cause.
