# Doubt: whose complaint counts

## The problem

[Polls](polls.md) believed a single victim: one complaint put a lane in doubt, which costs each of its transactions about 200 ms. On 100 real machines, lanes were in doubt
for most of a [bad day](../runs/bad-day.md), also in phases without a fault, and the median went from 440 to 810 ms.

The records of that run do not say who complained, but its logs say who lacked data. In nearly every phase, one to three validators on overloaded machines refused
proposal after proposal for want of batches or of the height below. Validator 2 was up to nine heights behind, and charged 5,562 missing batches in 25 s.
No round waited for any of them. In `paused`, where the chain did wait for every validator, nobody fell behind and there were hardly any polls.

So among 100 machines there is always a laggard, and it does what we had allowed one liar to do. The sieges `laggard` and `liar` show it in fake time.

## The rule

1. **A lane is in doubt when the voters that do not complain of it are no quorum.** A voter is a validator whose precommit for a block came at one of the last three heights.
   While a third abstains, one victim is still believed.
2. **Any other complaint only shrinks what is taken on trust.** A batch counts against its lane's window once more for each complainer.
3. **A validator that is two heights behind makes no new complaint.** What it lacks was lost in its own absence.

We had rejected the first rule, because the faulty choose when to vote. That is true: they can precommit and never prevote, and so have victims ignored that every round needs.
The second rule bounds what that gains. All complainers together fetch less than a window of each lane, so the height takes one round trip more. That is less than they could do before by lying.

That is `997e03a`. Ten whole nodes in fake time, 80 ms apart, from the sending of an honest batch until it is ordered, as median and p99 in ms:

| Siege | One complaint is enough | The rule |
|---|---|---|
| Calm | 260, 320 | 260, 320 |
| One honest validator reads a third of the lanes 400 ms late | 290, 610 | 260, 430 |
| One liar complains of every lane | 425, 520 | 260, 320 |
| A third does | 445, 530 | 260, 320 |
| A third passes for voters, and withholds from one | 262, 352 | 332, 424 |

| Not built | Why |
|---|---|
| Only the third rule | It leaves the liar, and the validator that is slow but not behind. |
| Heed the signers of recent certificates | A liar that votes quickly is among them. |
| Ignore a report of over a third of the lanes | The liars would each name a third. And a proposer can make an honest victim's report long, by inventing batches. |
| Ignore minorities until a round fails | The waits grow with the measured trip, so the faulty could slow every height and never fail one. |
| A victim has a peer relay the lane to it | It costs no trip, but is a second way to spread batches, with its own choice of peers and its own limits. |

## A third that complains of everything

The rule did little for `withhold` and `inject` among 100. There 33 validators complain of every lane, and a 34th of a window is less than a batch. In `inject` they mean to. In `withhold` they
answer no call, so they prefetch nothing, are surprised by every cut, and raise the alarm without end. The records show it: the worst seconds were those in which their messages reached the most proposers,
and the best those in which they reached one. Each batch then waited for the slowest honest answer, and as long again for complainers who would never reply.

4. **A poll waits only for complainers that are needed.** That leaves one round trip of the two.
5. **A validator that has left polls unanswered for 400 ms is deaf.** A poll cannot help it, so none waits for it, and it takes no share of the window.
6. **The word of a validator that has been caught counts for nothing.** A real run showed the need. In `inject` the *honest* validators complained of every lane, because faulty proposers
   invent batches in their names. On ten real validators its median and p99 went from 448 and 625 ms to 328 and 480, where a calm has 322 and about 440. Each is one run.

| Siege, as median and p99 in ms | Validators | Before `997e03a` | At `09b8f0e` |
|---|---|---|---|
| A third withholds everything, as in `trial` | 19 | 365, 604 | 271, 467 |
| The same | 64 | 429, 721 | 283, 544 |
| The same, but one commit earlier, at `d3147bf` | 100 | 423, 911 | 375, 739 |
| A third complains of every lane, and a quorum needs it | 19 | 453, 529 | 335, 452 |
| A third passes for voters, and withholds four times the usual load from a third | 19 | 338, 447 | 293, 437 |
| One proposer invents batches in a third of the lanes | 19 | 279, 442 | 279, 436 |

Each is one run of 8 s. Against the third that passes for voters there were 59 heights where there had been 66, and no round failed.

**Among 100 the honest raise the alarm too.** The first cut of an attack withholds a third of a height's traffic in a network of any size, while a window shrinks as the network grows.
So in a large network that cut is over a window, and every lane is in doubt for the first 5 s. With the alarm switched off the row for 100 had 282 and 682 ms.
We kept it, since without it lanes can take turns at failing honest rounds. Forgiving the first surprise of a term would gain about as much, and let the faulty fail two rounds in a row where they now fail one.

## On 100 real machines

One run at `59898a8`, which has rules 1 to 4 and half of the fifth. Its machines were slower than any before, with a calm p99 of 1,350 ms, so its latencies compare with no others.
At two validators, lanes were in doubt for under 9% of the time while a third was paused, without power or returning, and afterwards. In `inject` it was 65 to 80%, which is what the sixth rule is for.

`withhold` had heights of 1.5 s there, and a p99 of 17 s. A node used about a tenth more CPU than in other phases. A quorum needed the slowest honest machine, and a longer height makes a larger cut, which takes longer to build and verify.
No rule of the lanes breaks that loop.

## An ambush

A complaint binds a cut at once, and a poll takes a round trip. So the faulty can complain to each proposer alone, just before its cut. That was so under the first rule too, and the sieges had only liars that complain steadily.
Only the poll of overdue batches bounds it, and that left out any batch that a cut had named, which a faulty proposer can arrange. Such a batch now has twice as long, and is then polled too.

| 31 validators in fake time, one run each. The faulty order nothing themselves | Median and p99 in ms |
|---|---|
| They ambush, and a quorum needs them | 780, 1,235 |
| They also name every batch | 802, 2,402 |
| The same, and named batches are polled in the end (the siege `ambush`) | 806, 1,443 |
| They ambush and name, and no quorum needs them, before that change | 570, 993 |

Letting a new complaint start polls at once, and bind cuts only after two round trips, would end it. It would also let each real withholding surprise a height or two more, so it is not built.

## Wrong guesses

- **That polls fed on their own cost.** In a profile of the siege among 100, asking and answering took 2% of a core at the average node, and prefetching under 2%. On the rig, CPU a transaction was the same with and without doubt.
  A poller's work is validators times batches, and the batches are 2,000 a second in a network of any size from 100 up. We left the messages as they are.
- **That the validator which took 96 s to return was the cause.** Doubt began before that validator went down, and outlasted its return.

## What is left

- **One faulty proposer that is not caught can still have lanes doubted,** by inventing batches for them. That costs one round trip and up to 50 ms, for 5 s after each of its turns.
  The cure is that owners sign their batches. A proposer would check the tips that it names, and a voter only those that it had to fetch, so the CPU is small. It changes the format, and is not built.
- **Seven complainers or more that answer polls** shrink the window to under a height's traffic at 30,000 tx/s, and so cost up to one round trip. That is by arithmetic.
- What a complainer fetches within its share counts as a surprise. A few victims of many lanes may therefore keep their alarm up.
