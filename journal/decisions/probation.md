# A faulty third under load

Probation has since been replaced by the [budget](budget.md) and [a draw and a roll call](proposers.md), and the rules for doubted lanes by [blame](blame.md) and [polls](polls.md). What this entry says of credit still holds.

## The problem

`workloads/byzantine.json` on 16 validators at 45,000 tx/s **failed**: in `withhold` the p99 was 17.2 s against a limit of 16.
At 3,000 tx/s the same phase has a p99 of 4.9 s. So the attack alone costs a client's retry, and load costs the rest.

**Our guess was wrong.** We blamed lanes that withhold from just too few peers to be doubted, and planned to fetch batches
as soon as others report them. Then we logged every round, wait and fetch on one honest validator. Of 31 heights in
`withhold`, it failed a round for want of an honest proposer's data at two. What the log showed instead:

1. **A faulty proposer's turn cost 1.0 to 1.6 s**, and nearly a third of the turns were theirs. In `inject` too.
2. The cut after such a turn was full, 94,000 transactions, and took another second. Credit ran out, and a refusal costs a client 3 s.
3. The API turned one validator's 497 refusals for want of credit into 87,154, by capping all its streams after each.
4. A doubted lane causes no fetches, so after 15 s nobody complained. The next proposer then cut the whole backlog.
5. Two notices and the verification each fetched the same batches, and a fetch that ran out of time kept nothing.

## What a faulty turn should cost

| Option | Against a faulty proposer | For an honest one that is blamed |
|---|---|---|
| Shorter waits for all | Helps | Every large cut fails |
| Drop it from the order of turns | Best | All must agree on who failed, and a node that jumps cannot know |
| Skip its turn, as for one that is absent | Two trips | It loses every turn, and cannot clear itself |
| **Brief waits** | 300 ms and two trips | Nothing, if it delivers in time |

Only the last was built. A round that fails after 600 ms puts its proposer on probation for 32 of its turns, and each good round halves
what is left. The term counts turns because with 100 validators a term in seconds would end before the next one. Each node decides
alone. A wrong guess cannot stop a height: from the fifth round on the waits are whole, and a quorum is never on probation.

## The lanes

- Whoever holds a batch that cuts have passed over for a second keeps up the complaint, and doubts the lane itself.
- Doubted lanes share an eighth of a cut. Their backlog is mostly what clients have since sent elsewhere, and it had
  filled cut after cut. If half of the power is doubted, the cause is load or a lying proposer, and there is no limit.
- What is fetched is kept at once, and nothing is asked for twice within 400 ms. A proposer that has stalled a request is not asked first.
- Credit is 2 s at capacity, not 1.4.

An honest network sends no more than before, since none of this acts until a fetch or a failure.

## The runs

16 validators of 4 cores on virtual machines, 80 ms apart, 100,000 accounts, 45,000 tx/s, with the extra logging. Each run got other
machines, and some were much slower than others, so the time of a standard-library verification is given. The p99 is in ms.

| Code | Phases | Verification | `withhold` (16,000) | `inject` (8,000) |
|---|---|---|---|---|
| Before, without the logging | all | 54 µs | **17,200** | 7,400 |
| Before | these two | 65 µs | **22,400** | **14,600** |
| Probation, one fetch, lasting doubt, more credit | these two | 62 µs | 9,600 | 6,450 |
| And early builds, the API's cure, the eighth | all | 73 µs | no verdict | no verdict |
| And the cures in the next section | all | 73 µs | 5,900 | **16,900** |
| And those under [Two traps](#two-traps) (`023723a`), with equal and unequal power | all | 53 and 49 µs | 5,650 and 5,850 | 4,180 and 4,280 |

The run before the last two **failed** `lie` too, with 12,800 against 8,000. The last two passed everything, but on faster machines, so they do not
show how much of that is the cure.

## What went wrong

**Probation fed itself.** The run without a verdict lost its clients' records, but one validator's receipts took 4.2 s on average in `withhold`, and 3.6 in `inject`. It would surely have failed.
Two validators missed turns even before the attack, so honest rounds failed and honest proposers were blamed. They could not build a
large cut in 300 ms, each lost turn made the next cut larger, and a height still took 1.5 rounds half a minute after the attack had ended.
Now a proposer knows that it is on probation, and cuts an eighth. At most half of the power could be on probation then, so honest
proposers also pushed faulty ones off it.

**A slow start put a validator on probation**, and cost it a round in the warm-up. A session's first height now blames nobody.

**More credit made a flood worse.** `overload.json` on 4 validators passed, with 72,640 receipts a second and 3.6 GiB, but
1.9 million admitted transactions waited over 3 s. A stall makes one or two cuts late and a flood all of them, so credit now falls to
1.2 s once a validator's own batches have waited 2 s, cut after cut.
With that, it passed with 67,000 receipts a second, and 0.5 million waited over 3 s.

## Two traps

In the run that failed `lie` the faulty validators refused nearly everything, which costs a client 3 s. But honest ones refused a quarter too, and
three attempts are too many. **We guessed wrong again**: that clients' retries had doubled the bytes received. Only 50,000 to 55,000 signatures
a second were verified, and the extra bytes fit what the wedged faulty lanes sent again. So we made a scale model on one machine, of 16 validators with
one core each and a quarter of the capacity, and logged every lane at every height.

1. **An honest lane that was framed fell ever further behind.** It shared the eighth with five faulty ones, and got 300 transactions of a cut
   in which its neighbours got 1,400. Now a doubted lane also gets what the median lane offers, if the cut has room.
2. **Stalls passed for a flood.** Credit fell to 60% just when a backlog had to fit, and stayed there, since waits never fell under 1 s. Now the long
   waits must last 4 s, and any cut under a quarter full ends the flood.
3. Lanes that have sent an invalid batch take no credit from the others, and share an eighth of a cut, however many lanes are doubted.

With a 160 ms round trip, the model's block intervals were near the failed run's: 720 ms in `inject` and 420 in `lie`, against 701 and 494.
The phases were shortened. Each row is one run, and the p99 is in ms.

| Code | tx/s | `inject` | `lie` | Honest validators' refusals in both |
|---|---|---|---|---|
| Before | 13,000 | 7,500 | 4,760 | 73,440 |
| After | 13,000 | 6,200 | 4,720 | 7,261 |
| Before | 14,000 | 7,100 | 4,920 | 10,016 |
| After | 14,000 | 5,750 | 5,050 | 1,105 |

**The model never failed as the large run did**, so it does not prove the cure. At 80 ms and 14,500 tx/s, a version that gave doubted lanes the median
even in a full cut was worse than before in `inject`: 7,500 against 5,800. The flood of `overload.json` passed on 4 validators, with 85,000
receipts a second, and 0.33 million waited over 3 s.

**Unwedging the faulty lanes made it worse.** A cut takes a lane's four oldest chains, so stray batches block its traffic, until
`lie` is half over or later. With the heaviest chain always among the four, those lanes admitted again, too slowly for their clients,
and took up to half of a full cut. `inject` went from 5,450 to 8,900 at 12,000 tx/s and 80 ms. It was taken out.

## What is left

The p99 cannot fall below 3 s plus a second attempt. Clients choose their first validator evenly, and a third of those swallow what they get.

Fetching what others report was not built. Batches are not signed, so a liar could have everyone fetch and verify what it invents in
another's name, and a lane that sends to one peer would still not be ordered.

A retry is batched again although its first copy may wait in another lane. A lane that injects only valid replays is not tainted, and one that is
stays so until the node restarts.

A faulty proposer that delivers slowly but in time is never blamed. One that fails at every sixth turn stays mostly free.
Probation was not measured with 100 validators, where the first turn of each of 33 costs the whole wait.
