# Who proposes, and what an absent proposer costs

## The problem

The [bench](bench.md) took the turns of proposers that had failed. It had three faults.

- **It learnt too late.** Each faulty validator had to fail once, which among 100 takes a hundred heights. The p99 of a fault's first 25 s is set before that.
- **It could be turned on the honest.** A proposer that had not voted lately was given up at once, and the faulty decide who gets their blocks. Six of 19 failed 17 honest rounds in 60 heights, and built 38.
- **Its order was known for ever, and suited only faulty neighbours.** Strides around the genesis keep neighbours apart, and `bad-day.json` happens to fault neighbours. A third that chooses its places
  could hold 33 heights in every 100, or 33 rounds of one height. By the budget of the time, 33 silent rounds take three minutes.

## Options

| Option | Verdict |
|---|---|
| Keep the bench. | Lost, for the above. |
| Call the proposer as its round opens, and prevote nil if it does not answer. | Built as a trial. A dead proposer still costs two trips, and a paused one 280 ms. One voter's wrong guess fails a round when a third is down. |
| That, with five *seats* whose holders keep them for 16 heights unless they fail. | Built as a trial. It has the best median, since it meets few new proposers. But a third that chooses its places keeps honest builders out for a minute, and one that can fail honest rounds builds nine heights in ten. |
| Give later rounds to proposers that have lately succeeded. | Only modelled. Whoever can fail newcomers' rounds keeps the chain for ever. |
| Draw proposers by a hash of the height. | Not built. The faulty can still pick the validators of one long run. |
| Draw them by a hash of the last block. | Not built. Its builder can try blocks until the next proposer is an accomplice. |
| **Draw them by the builders' verifiable random values. Call the roll ahead, and skip a round on a quorum's word.** | Chosen. [docs/design/rounds.md](../../docs/design/rounds.md) has the rules. |

The two trials were never on the main line. Both kept the strides.

## Measurements

`TestFigures`: 100 real engines in fake time, 80 ms apart, with builds of 50 ms and no lanes. A random third is struck, and the table has the p99 in ms of the next 25 s, from a
transaction's admission to its decision, for each of three such thirds. With no fault it is 350 to 357. The orders of proposers differ between the columns, so single figures are partly luck. Real networks add about 130 for clients and execution, and much more if data is withheld.

| They | Bench | Call as the round opens | That, with seats | **Chosen** |
|---|---|---|---|---|
| are killed | 557; 479; 503 | 643; 574; 600 | 408; 429; 509 | 569; 432; 478 |
| are paused | 614; 479; 503 | 643; 581; 600 | 724; 1,018; 588 | 569; 437; 499 |
| are 200 ms slower | 721; 728; 702 | 1,138; 829; 935 | 802; 1,047; 1,131 | 616; 484; 504 |
| equivocate in proposals and votes | 1,810; 954; 1,280 | 1,510; 907; 1,100 | 864; 1,343; 1,521 | 614; 426; 478 |
| withhold, and answer no call | 798; 784; 877 | 1,860; 1,099; 1,221 | 1,008; 945; 832 | 573; 574; 562 |
| withhold, and answer calls | not run | not run | not run | 1,983; 2,421; 1,298 |
| split only their proposals | 860; 594; 696 | 745; 618; 650 | 537; 637; 726 | 1,104; 620; 897 |
| vote, and never propose | 2,021; 1,330; 2,207 | 3,003; 1,499; 1,947 | 2,077; 2,031; 2,187 | 2,649; 1,969; 2,815 |

The last three faults answer the roll call, and give nothing away before their own turn. No option bounds their p99. Seats keep their median near 300, where silent proposers raise it to between 430 and 660 under the others.

**Why the seats made a scattered pause worse** (965 against 650 ms on real machines). A paused validator's link looks sound for a second. In that second the trial called one proposer after another, each as its
round opened, and each cost the whole wait and two trips. A run of three took 935 ms, and one of four 1,215, against 370 and 450 with the same validators killed. The bench gave up on them once they had missed two heights, which
is the guess that could be abused. So the roll is now called for eight turns at once ([since then, ten](tail.md#slow-links)), and the whole run is found out in one wait.

## Why each rule is there

| Rule | Without it | Test |
|---|---|---|
| Both nil votes go out together, the roll is called a height ahead, and the next proposer builds meanwhile. | An absent proposer costs two trips or more. | `TestAnAbsentProposerCostsOneTrip` |
| The answer includes how long the signer has been waiting for its disk ([since then, the engine too](disks-and-clocks.md#slow-disks-again)). | A validator on a slow disk answers at once, and wastes each turn. | The same. |
| A validator that has been caught is absent. | Each equivocator's turn may split the vote. | The same. |
| Four rounds are called at once. | The pause above. | `TestPausedProposersAreFoundOutTogether` |
| Only a quorum's passes count. | A far validator finds everyone slow, and with the faulty can fail any round. | `TestOnlyAQuorumOrTheProposerCanPassATurn` |
| A passed turn's proposal is not verified. | A withholder holds up the voters that it reaches. | `TestThePassedProposalOfABriskRoundIsNotVerified` |
| A call names its height, and nobody is absent merely for not having voted lately. | The faulty can fail the rounds of those whom they leave out. | `TestWithholdingDoesNotCostTheNextProposerItsTurn`, `TestARollCallTellsALaggardWhomToAsk` |
| A validator asks the proposer at once if that has signed a block which it lacks. | One that was left out of two heights has dropped the next proposal, and waits until the height is overdue. A quorum that needs it lost the round in 2 of 61 runs at 19 validators. | `TestAProposalThatWasMissedIsAskedForBeforeTheHeightIsOverdue` |
| An absent validator's votes are not waited for, nor a caught one's lock. | A split round takes all its waits, and an equivocator adds 200 ms to every failed one. | `TestTheVoteOfAnAbsentValidatorIsNotWaitedFor`, `TestTheLockOfAProvenTraitorIsNotWaitedFor` |
| The next proposer does not wait for the lock of a validator that has not voted at the last two heights. | Withholders that have yet to be called add 180 ms to a split round. We took this rule out, and the p99 of one third rose from 543 to 762. | `TestTheNextProposerDoesNotWaitForTheIdle` |
| Waits grow from the fifth round, and not the third. | Silent proposers keep honest ones out for over 10 s once an hour. | `TestHonestBuildersSeldomWaitLong` |

A whole run could be skipped in one trip, by voting in its last round at once. We did not, since a [recovery](signer.md) relies on a quorum having finished each round before anyone enters the next.

## How long honest builders can be kept out

We wanted a bound of 10 s. **No rule can give one for sure:** if the faulty know the order, they can be its next 33 proposers, and each can use a round's waits. So the order must be unknown, and the bound is one of chance.
With 100 real engines, a third that was chosen with all that could be known, let its rounds run out, kept its blocks from the next proposers and refused all honest ones, failed no honest round, and kept honest builders out for 4.3 s
(`TestAChosenThirdCannotKeepHonestBuildersOut`). Longer stretches come from the order alone, with each faulty round charged its budget:

| The faulty | Waits over 10 s, exactly | If they also steer the lot | If they move the measures | Both |
|---|---|---|---|---|
| let their rounds run out | one in 5 h 55 min | too few to count | no change | too few to count |
| also build at the last moment | one in 74 min | one in 53 min; 16 s at worst | one in 15 min; 21 s | one in 8 min; 23 s |
| split the vote, and use every wait to its end | one in 190 s | one in 147 s; 33 s at worst | one in 68 s; 3 min 56 s | one in 52 s; 4 min 28 s |

The first column is a sum over the lengths of runs, and the others are a model of 200,000 heights with the real order, budget and meter (`rotation/odds_test.go`). The last row assumes perfect timing, and nobody has staged it.
**The bound of 10 s is missed**, and we found no simple rule that meets it:

| Option | Verdict |
|---|---|
| Any order, with one proposer a round. | A third can behave until it strikes, so only 34 turns surely have an honest one. Within 10 s each would get under 300 ms, and the wait for a proposal alone is 445. |
| Smaller waits. | If they never grew, or if later rounds had no time for locks, the last row would be a fifth rarer. |
| One sequence of proposers that runs on across heights, so that a new draw cannot continue a run. | By arithmetic one in 14 min in place of 190 s. Not built: the next height's proposer would be unknown until this height's block is, and the roll call and prefetches look further ahead. |
| Count a height that was decided in its first four rounds as at most 1.5 times the measure of a trip. | In the model, one in 72 s in place of 52, and 58 s at worst in place of 268. At twice the measure, 69 and 111 s. [Adopted since](budget.md#a-third-that-bends-the-measures) in a milder form, which makes the last cell above one in 70 s, and 69 s at worst. |

We had first left the measures out, and reported 29 s as the worst. They matter more than the order: a median of 15 is the faulty's 9% of the time, and each height that they drag out then lets them drag out the next further.

## A decision that only one honest validator sees

A faulty builder can show its polka to just enough honest validators, and the faulty's precommits to one of them. That one opens the next height, and its wait for the proposal runs. The next proposer must find it among 33 liars that
also claim to be ahead, or it prevotes nil, which fails the round if the faulty do too. We staged this for 30 s on 100 engines 40 ms apart, with liars that stall or refuse every ask.

| The next proposer asks, every 50 ms | Honest rounds that failed, in each run of about 95 heights |
|---|---|
| 3 peers | 6; 2 |
| **12 peers** | 0; 0; 0 |

With 31 engines three sufficed. Twelve are sized for 100 validators, so many more would bring the fault back. The faulty's own heights still take 0.5 to 1.4 s.

## The price

- A manifest has 304 bytes more, and a voter checks one proof a height, in 0.1 ms. The node key now also makes that proof, with a nonce that no signature can share.
- Each validator makes about ten small calls a height, beside its 198 votes. Seven real nodes at 2,000 transactions a second, run side by side with the old code on an overloaded machine, had the same p50 (414 against 416 ms, and 458 against 456) and a p99 of 555 against 560, and 820 against 730.
- Faulty neighbours now come in runs like any others. A validator has no turn that it can count on, only a share.
- A validator that answers and then wastes its turn is never remembered. Among few validators the bench did better against that.
- If every link suddenly takes over 50 ms + 3T there and back, all proposers look absent until the wait for an answer has grown. The simulation found heights of 20 rounds that way, so [that wait now doubles](budget.md).

## Wrong guesses

- That a proposer's absence must be each voter's own guess. As a vote it is dangerous, and as an opinion that needs a quorum it is harmless, and can be given early.
- That a run of faulty rounds ends the wait. Its last proposer can build, and the next height is a new draw, so a faulty turn is followed by another five times in nine, and not one in three.
