# Where a calm receipt's 470 ms go

**Problem.** On [100 machines of eight cores](../runs/eight-cores.md) the calm p99 was 454 to 490 ms, against a goal of 400. With a third away it was 1,125 to 1,250, against 800.

## The budget

This follows the transaction that just misses a cut. The times are medians of the validators' own timings, and their order is from reading the code.

| Stage | ms | Floor |
|---|---|---|
| From the last batch that the cut has, which left on a timer, to its sender's prevote | 40 | 0 |
| That height's prevotes and precommits | 105 | 80 |
| The next height, whose cut it has missed | 152 | 120 |
| Its own height | 152 | 120 |
| Applying, and the receipt | 15 | 0 |
| **In all** | **464** | **320** |

The batch's trip, its check and the build of 26 ms lie within the second row. Holdings delay nothing in calm.
A batch leaves with each prevote, so the first row should not exist. But the cut was made at the polka or sooner, when those batches were unchecked or still on their way.

Of the 32 ms that a height takes beyond its trips, the state machine computed for 13 on four cores, though not all of them held up a vote. Its steps also waited for eight syncs of about a millisecond.
**So 400 needs heights of 142 ms and no jitter.** We expect about 420 from what follows.

## With a third away

Every voter is needed, so each step waits for the worst of several machines that lose 40 to 47% of their time. A sync took those 7 ms, and the median machine 1.
Their own timings explain about 45 of the 150 ms that the votes took beyond two trips: 9 for each signature, 7 for the certificate, and 20 for a verification, which probably waited for the 19 of applying the height below.
A vote also passes five goroutines: its connection's reader, the feeder, the state machine, the voter and a writer. The trial's relay and the network's tunnel are further processes on the same machine.
We guess that their wake-ups are the rest. `megablock_engine_sent_seconds` now shows when each step left each validator.

A passed turn cost a round of nil votes at each of two heights in a row, and a receipt waits for both. That is about 230 ms with a third away.

## What was kept

Each row adds to the one above. They are single runs in fake time, whose first matches the real machines: 340 and 478 ms, against 356 and 480.

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 100 -slowness 0.4 -signing 18ms -seconds 8

| Change | p50 | p99 | p99 with `-day 24 -among 100 -packet 900us -seconds 20` |
|---|---|---|---|
| None | 340 | 478 | 473, 519, 461 |
| The proposer cuts unchecked batches, and checks them beside the build | 328 | 439 | 465, 467, 452 |
| A short build begins a quarter of a trip after the polka, and a new proposer learns the last builds' time | 321 | 443 | 474, 470, 450 |
| After a passed turn the deputy proposes with its nil votes | | | 470, 470, 479 |
| Voters prevote on that at once | 318 | 430 | 487, 454 |

No turn was passed in the runs of 100, so their last row differs from the third by noise. A height after a passed turn took 157 ms in place of about 205.
Among 24, batches leave more often, and over a third of the tail entered at the one slow machine.

- **Going ahead was once judged unsafe,** since a recovery counts on a quorum having finished each round before the next. But its least bar already covers round 1's proposal and prevote. Only the precommit must wait, and the models now say so.
  The price is that a faulty proposer can cost its deputy a round, by passing to some while others lock. That works once in 256 heights.
- **A build's estimate is a plain moving average.** It used to rise at once, so one long build made several cuts early. With builds of 70 ms among 16 validators, the median of six seeds went from 381 to 365 ms in p50, and from 699 to 654 in p99. Two seeds' p99 rose.
- **An outage no longer counts as a trip.** With the later cut it had put off the builds of a backlog, and the test of draining failed about once in ten. It drained 64,000 to 90,000 a second before all this (20 runs, median 69,500), and now 73,000 to 84,000 (42 runs, median 79,800).
- **Two savings have no figure,** since the rig charges nothing for them or charges them regardless. By the real profiles, holdings were judged for 3 ms a height where consensus waited, and votes after their quorum took 0.05 cores.
  A third, opening a height while its certificate syncs, was taken back: it would save 2 ms, and made stalls of a disk look like lag.

| Before and after | Fault | p99 |
|---|---|---|
| `-day 100 -steal 1.2 -seconds 17`, one seed, against [earlier runs](slow-machines.md#with-100-validators) | `withhold` | 2,796 and 1,819 |
| The same | `paused` | 1,951 and 1,926 |
| `-day 16 -among 100 -packet 500us -slowness 0.4 -steal 1.1 -stall 20ms`, median of six seeds | `paused` | 1,027 and 1,083 |
| 16 real validators at 3,000 a second on one crowded machine, one run each | `paused` | 865 and 530 |

The first two rows lack the moving average. In the third, the tail is single heights of 0.6 to 1 s, in which the worst host's stalls seem to run together.
The last is weak evidence: the calm phase of the same two runs had 580 and 585, and the machine's load changed.

## What failed, or was not built

| Idea | Result |
|---|---|
| Voting before the height below is applied ([patch](calm-budget-vote-unapplied.patch)) | Its earlier failure is traced: the proposer then took itself for trailing, and lost its early build. With that test limited to builds that are not early, four seeds of `paused` had 1,306, 1,084, 1,862 and 1,838, against 1,922, 1,170, 1,467 and 1,365. The slowest voter has no idle time to gain. |
| Passing the turns of more slow proposers, now that it is free | At the real peak, the quickest tenth of the proposers had the p99 of all but the slowest fifth. |
| Trusting a tardy lane again by time | The traces of `withhold` show slow votes, and nothing that points to old batches. |
| Proposing before the height below is decided | On paper it gains little in calm, since a batch would no longer leave just in time for each cut. It needs another rule for the header's time. |

## What messages cost

Among 100 validators at 6.6 heights a second, votes need 1,300 writes and as many reads, and 880 checks of signatures. That is about 0.1 cores, and 2,600 packets with their acknowledgements.
At 30,000 a second a real validator sent 5,000 packets, and its mesh and engine took 0.4 cores, of which votes took 0.15. **Neither has been measured at 6,000.**
From its 1.8 cores at 30,000 and 3.5 at 100,000, it would use about one there, so the CPU is not halved. One connection for both directions would save under a third of the acknowledgements, since most votes have no reply within Linux's 40 ms.
