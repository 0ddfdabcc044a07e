# Doubt: whose complaint counts

## The problem

[Polls](polls.md) believed a single victim: one complaint put a lane in doubt, which costs each of its transactions about 200 ms. On 100 real machines, lanes were in doubt
for most of a [bad day](bad-day.md), also in phases without a fault, and the median went from 440 to 810 ms.

The records of that run do not say who complained, but its logs say who lacked data. In nearly every phase, one to three validators on overloaded machines refused
proposal after proposal for want of batches or of the height below. They were seldom the same for long. Validator 2 was up to nine heights behind, and charged 5,562 missing batches in 25 s.
No round waited for any of them. In `paused`, where the chain did wait for every validator, nobody fell behind and there were hardly any polls.

So among 100 machines there is always a laggard, and it does what we had allowed one liar to do. The sieges `laggard` and `liar` show it in fake time.

## The rule

1. **A lane is in doubt when the voters that do not complain of it are no quorum.** A voter is a validator whose precommit for a block came at one of the last three heights.
   While a third abstains, one victim is still believed.
2. **Any other complaint only shrinks what is taken on trust.** A batch counts against its lane's window once more for each complainer.
3. **A validator that is two heights behind makes no new complaint.** What it lacks was lost in its own absence.

We had rejected the first rule, because the faulty choose when to vote. That is true: they can precommit and never prevote, and so have victims ignored that every round needs.
The second rule bounds what that gains. All complainers together fetch less than a window of each lane, so the height takes one round trip more. That is less than they could do before by lying.

Ten whole nodes in fake time, 80 ms apart, from the sending of an honest batch until it is ordered, as median and p99 in ms:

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
