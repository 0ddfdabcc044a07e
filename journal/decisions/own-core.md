# A consensus core of our own

**The problem.** On 100 machines most of a receipt's wait passes before its block is even built, because heights cannot overlap. CometBFT's state machine knows one height, and the engine already steered it
through 22 uses of its internals, one of them by reflection: timeouts that it had never asked for, a signer that always refused, a log that kept nothing, a reactor without peers. Nobody could add heights in flight to that.

**The choice.** Package `tendermint` has the rules as one pure function, and the session is a loop around it. It is [the trial](consensus-engine.md#a-core-of-our-own) that once lost, written anew for today's engine. Messages, blocks, certificates and the signer are unchanged.

That trial lost for two reasons, and each now has an answer.

- *CometBFT served.* It no longer does, for the reason above.
- *Two lock rules by different authors had to fail before a fork.* CometBFT's is now an oracle: `TestItVotesAsCometBFTDoes` gives both the same inputs. The signer still enforces the lock by its own record, and the voter finds the polka that releases it by a loop of its own.

## What it gains by itself

| | CometBFT's state machine | Our core |
|---|---|---|
| Uses of its internals | 22 | 1, the keys that remember signatures |
| Goroutines that move a round along | 3, and a reactor and an event bus | 1 |
| Modules in the program, and its size | 144, 98.9 MB | 80, 83.4 MB |
| `BenchmarkCriticalPath`: allocations for a height among 100 | 37,800 to 39,200 | 17,800 to 17,900 |
| Its CPU for a height, with the signatures that it makes for the other 99 | 45 to 51 ms | 40 to 41 ms |
| Its three steps together | 22 to 32 ms | 21 to 26 ms |

Those are three alternate runs of 100 heights, on four cores of a machine with a load of over 100. The times of the steps are within its noise, so this change by itself shortens no wait that could be shown.

## The comparison with CometBFT

20,000 random runs had 431,304 votes, 63,350 locks, 33,220 prevotes after a released lock, 20,736 skips to a later round and 3,039 decisions. The test also catches each of seven mistakes that were planted in the core's rules for locks, quorums and second votes.

It found three things that had been misread or left out.

- **On a skip, CometBFT precommits in the round that it leaves,** and not in the one before the round that it enters, as its `enterPrecommit(height, round)` suggests. Ours now does too. CometBFT asks for that vote even if it has precommitted there, which only the signer stopped.
- **A decision of an earlier round comes before a vote in the current one.** The first draft precommitted first, to no purpose.
- **If a polka comes before its proposal, or a locked validator gets no proposal, CometBFT waits for a timeout.** The old pacer had a rule to fire that timeout at once. Ours just votes, and the rule is gone. The test allows for it only in rounds with a polka, which was 13% of its votes.

Two differences are meant. Ours goes on voting while it has a quorum's precommits and lacks their block, since to stand still is one more rule and one more way to halt. And it holds the blocks of all recent proposals, so it may lock where CometBFT had forgotten the block.

The inbox still counts a vote only once its round is reached. That was needed because CometBFT missed a polka that came early. Now it only bounds memory, so the planted bug that took it out was replaced by two in the core. `spec/locks.pml` holds without it.

**Lost.** CometBFT also reported a conflict between a certificate's precommit and a late one if the former was dated outside the years 1678 to 2262. No statement can hold such a time, so that goes unreported now, as it always did in a block's precommits.

## Toward several heights in flight

A height's `State` and `Votes` are values of their own, and `Next` depends on no order of arrival. So the inbox can count the first round of a later height, and the session can keep a state for each. What is missing is a parent among the facts, so that a polka counts only on the decided one.

The risk in that design is recovery. If first prevotes run ahead, a key can have precommitted two heights above the newest certificate that its recovery finds. `spec/recovery.pml` now has that, with `AHEAD`:

| Search | Result |
|---|---|
| Today's recovery, which only bars the first round at the second height | A fork in ten steps |
| With a lock at both heights, one key that loses its record twice, and a traitor | Holds, in 14.2 million states |
| Two keys that lose their records | Holds, and the recovery ends, in 349,000 states |
| The unattended recovery beside a silent seventh | **Not finished:** no error in 68 million states, and then 6 GB were full |

The model takes one height at a time, as the first or the second of a recovery. That the two share nothing else is an argument.

## Rejoining as a state machine

The rules for a lost or doubted record were spread over five methods of the voter, which read the greeting, the inbox and the tip in an order that mattered, and checked three times whether a certificate had come meanwhile.
Package `rejoin` now takes one consistent set of facts, and returns a named state, an action and the words for the operator. No rule changed. The greeting's nine arrays became one record for each peer.

## Not done: fewer syncs before a vote

A precommit waits for four syncs in a row: both files of the justification, the record and the odometer. On 100 machines a sync took 1.3 ms, so going to two would save 2.6 ms of a p99 of 494.
They cannot simply overlap, since a lock that outlives its block can halt a height. To put the block into the record would make each later save of the record as large as the largest block so far.
It is worth doing once precommits are a serial chain of 50 ms heights. Then save the block with the prevote, and only the polka with the record.
