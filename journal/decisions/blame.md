# One record of who misbehaves

The record and its table stand. The rule for doubting a lane has since been replaced by [polls](polls.md), and the bench by [a draw and a roll call](proposers.md).
A fetch [no longer says where to stop](termination.md#a-valid-block-that-is-slow-to-fetch).

## The problem

There were five memories of bad peers, with no type in common: the engine's pauses (10 s and 2 s), probation, the lanes' shunning (30 s) and
taint (until a restart), and catch-up's benches (60 s and 30 s). A peer caught forging in one was trusted by the rest, `status` showed none
of them, and most could be switched off without failing a test. [docs/design/blame.md](../../docs/design/blame.md) has the table that replaced them.

| Option | For | Against |
|---|---|---|
| One score for each peer, which decays | One number | A slow link adds up to the price of a forgery, and nobody can say what a score means |
| Terms that grow with each offence | Fewer probes of a lasting attacker | A validator that is mended waits longest, and a probe costs only one request |
| **A fixed cost and term for each offence** | Reads as a table; trust is back in a known time | An attacker may offend once a term |

Catch-up used to ask a liar nothing for a minute. Now it asks it last. That alone would have let a liar keep an import alive for ever,
by serving bad chunks of a snapshot that honest peers had dropped. So no peer is asked twice for a chunk that the application refused.

## The lanes

A lane could be tainted, stuck, passed over, complained of, doubted or shunned, each with its own clock. Now its owner has offences in the record,
it is *doubted* while over a third of the power complains, and what is *stuck* only stops counting against others' credit. Doubted and restricted
lanes share one ration. The named durations of the lanes, catch-up's peers and the engine's repair fell from 44 to 38, with the record's three.

| Which batches does a proposer leave out? | Who reports | Weakness |
|---|---|---|
| Before: those of a doubted lane that a quorum has not reported holding | Everyone, once anyone complains | One slow validator starts n² messages; with a third silent, every other report is needed |
| The same, but report only once over a third complains | Everyone, then | Liars that complain to only some make proposers wait for reports that never come |
| **Those that over a third of the power complains of and does not hold** | Only those who complain | Silence counts as holding, so up to a third may have to fetch |

The price is more fetching. In `withhold` on 7 validators at 1,500 tx/s, the five honest ones fetched 1.6 MB before and 4.3 to 6.0 MB after.
That is bearable only because a fetch is now one round trip:

- The proposer is asked first, even if it is distrusted: then another peer is asked at the same moment.
- The hedge was 400 ms. It is twice the usual time of a fetch, and at most half of what the caller has left. At an 80 ms round trip
  data comes after 105 ms, and within 200 ms if the proposer is silent. Those figures are from tests in fake time.
- A fetch used to stop at the newest batch held, so an owner that left gaps cost a round trip for each. It now stops only above an unbroken chain.

### What went wrong

**We took out too much.** Holders used to doubt a lane whose batches cuts had passed over. Without that, validators that had invented batches in `inject`
went on proposing them in `lie`, and a height took 217 ms instead of 138. An honest owner sends an unordered batch again whenever two seconds' worth of heights have passed it over, so a receiver
now forgets one that is not sent again within twice that. It also clears forks and invalid batches four times sooner than before.

**Stray batches wedged a lane after its owner had mended.** Cuts and reports took its four oldest chains. They now take three, and the one that grew last.

**A quick reconnection lost batches until cuts had passed them over.** The lanes looked at each link every 50 ms, and could miss that it had been down.
The test of a partition hung in 5 of 72 runs on a busy machine. The mesh now counts connections.

### The runs

`bad-day.json` on 7 validators that shared a busy machine, 80 ms apart, one run each. The second and third rows also have the measured budget of a round and the bench, which
explain most of the gain. The figures are the p99 and the time of a height, in ms.

| Code | Client | tx/s | `withhold` | `inject` | `lie` | `after` |
|---|---|---|---|---|---|---|
| Before | even | 1,500 | 4,260; 219 | 4,340; 236 | 3,420; 138 | 456; 137 |
| After | even | 1,500 | 3,480; 146 | 585; 135 | 3,120; 130 | 432; 129 |
| After | shipped | 3,000 | 945; 150 | 460; 132 | 356; 129 | 380; 134 |

The even client spreads its first attempts evenly over all validators, and waits 3 s before it tries another validator. So small a network never showed the slow `after` of 100 validators, and cannot show its cure.

### What is left

An owner that withholds from just under a third is never doubted, since that looks like slander. They all fetch from the proposer, which serves 128 MB/s
at most, so a large backlog released that way can still fail an honest round. A proposer can frame up to half of the lanes a turn, which costs them a trip for 5 s.
Signed batches would end that.
