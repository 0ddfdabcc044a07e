# Proposers that fail lose their turns

**The bench lost**, to [a draw and a roll call](proposers.md), where its figures stand beside theirs. It is last whole in eb1145c.

## The problem

With a third down, a third of the heights open with a round that cannot succeed. That costs two trips and the early build if the proposer is
known to be dead, and a whole timeout if it votes and never proposes. Waits that each node shortens on its own guess make such a round
cheaper, but only an order that all agree on can remove it.

## Options

| Option | Verdict |
|---|---|
| Skip those missing from the last commit. | [Rejected before](pacing.md): a proposer chooses which precommits its block carries. |
| Blame the rounds before the certificate's. | Two honest nodes can hold certificates of different rounds for one block. |
| Keep a score over the last heights. | A node that jumps has one certificate. |
| **The manifest states the round in which it was built, and carries the bench.** | Chosen. Each voter knows its own round, so a lie gets no vote. |

Only the last was built. Package `rotation` had the rule.

- **A term begins two heights after the failure**, since proposals for the next height are checked, and built, before this one is decided.
- **Terms are 4, 16 and 64 of the validator's own turns**, and strikes are forgotten 16 turns after a term. A term in seconds would end before
  the next turn among 100 validators. A dead proposer ends up failing one turn in 65, and one that times its failures one in 21.
- **A third of the power at most.** Those with the fewest strikes are let off first. If the longest benched were let off first, each honest validator that failed once would push a dead one off a full bench.
- **Substitutes take only the benched turns.** Were the whole order drawn again from the rest, every change of the bench would be a new
  throw of the dice for all coming heights. This way an honest validator that is not benched keeps every height that it owns.
  The price is that a substitute may be a neighbour of the proposer before it, or the same validator.
- **Only two rounds heed the bench or add to it**, so the [argument for termination](termination.md) needs two more rounds and nothing else.
- **The engine fills the field in**, after the executor has built the manifest. It is under no root, so execution knows nothing of it.

## What it saves

16 real engines in fake time, 80 ms apart, over the 480 heights after five have failed. A silent one votes, and neither proposes nor passes.

| Five are | Bench | Rounds a height | Mean height | p90 | p99 | Longest |
|---|---|---|---|---|---|---|
| dead | no | 1.43 | 154 ms | 200 | 360 | 360 |
| dead | yes | 1.04 | 124 | 120 | 280 | 360 |
| silent | no | 1.43 | 339 | 574 | 2,068 | 2,068 |
| silent | yes | 1.04 | 144 | 120 | 1,188 | 2,068 |

The bench makes a silent turn rare, and no shorter.

Failed rounds a height by the rule alone, with a third dead at random. A turn is as many heights as there are validators.

| Validators | First turn | Next 4 | Next 20 | Next 200 |
|---|---|---|---|---|
| 7 | 0.286 | 0 | 0.029 | 0.004 |
| 16 | 0.500 | 0.016 | 0.034 | 0.005 |
| 100 | 0.350 | 0.045 | 0.025 | 0.005 |

**Every failed validator still costs its first turn.** Among 100 that is the first 100 heights of an outage.

## What a faulty third gains

It cannot fail a round while the honest are a timely quorum. It can once one of them is late, and a proposer can make the next one late by keeping
its block from it. So a test, which went with the bench, let it fail every round of a third of the honest. It also chose who was faulty and who was a victim, and picked the owners of consecutive heights.

| Validators | Honest heights: unattacked | Attacked | Faulty heights in a row: unattacked | Attacked |
|---|---|---|---|---|
| 4 | 75% | 66.7% | 1 | 3 |
| 7 | 71% | 60.2% | 2 | 4 |
| 16 | 69% | 54.5% | 5 | 9 |
| 100 | 67% | 50.5% | 33 | 37 |

Giving up its own rounds, wherever that lengthened the coming run, gained it nothing more. That is one greedy strategy, and no proof: the proven floor is a third.
The honest share falls to 37% if the faulty choose new victims at each height: see [what is left](#what-is-left).
A benched validator loses nothing but turns: it votes, and its lane is ordered like any other.

A proposer that claims a later round, to bench the honest, or an earlier one, to spare an accomplice, gets no vote, and is benched itself.
A proposal for a round that has not begun waits in the inbox, and moves nobody there.

**A proposer that is late must still be waited for.** For a while the voters gave up at once on a proposer whose prevote of the turn before had
not come. But a faulty proposer decides who gets its block. By keeping it from the next proposers, one validator of 4 failed 14 honest rounds in
60 heights, and three of 10 failed 40 and built 36 of the heights in place of 18. Without that rule the figures were 0 and 4, so it is gone.
A proposer that was left out could still lose its round by asking a silent peer first, so it now asks [several at once](proposers.md#a-decision-that-only-one-honest-validator-sees).

## What is left

- **Withholding makes an honest proposer look absent**, since it has then not voted lately, and its round is given up at once.
  Six of 19 that kept blocks and votes from the proposers of the next three heights failed 17 honest rounds in 60 heights, and built 38 of them.
  The victims change with each height, which the table above does not cover. With absence ignored they failed none, and 2 at most among 7 or 40.
  We had the victim tell everyone that it was present, after each height that it had missed. That came too late for its round, and they still built 29.
  Among 7 to 13 validators one height is enough: by withholding from the next proposers alone, 2 of 7 built up to 27 of 60 heights.
- **A block that wins a polka and is decided a round later blames nobody.** A traitor that arranges this at each turn is never benched, and costs
  one more round each time: up to 0.69 s in `TestATraitorCannotChaseLocksFromRoundToRound`. Nor is one benched that proposes late but in time.
- A round that fails for another reason, such as a hung application, benches its proposer too.
- Nothing ends a term early. After a long outage a validator waits up to 64 turns, which among 100 validators is 6,400 heights.
