# A model of the engine as it is

## The problem

An audit found two halts and a fork in the seam between CometBFT and our own code. The simulation could not see them,
since its consensus was a script, and a model of the paper's algorithm would have missed the halts, which come from
CometBFT's lock rules and from our restart. We wanted a search that finds all three unaided, and that CI can run.

Quint's exhaustive checkers are separate downloads. Spin is one Debian package and compiles a model to C, so the models
in [spec/](../../spec) are Promela.

## Making the search finish

One large model could only have been sampled, which proves nothing when it passes.
So there are four models, each searched whole. The traitor is no process in any of them, only a vote that
every quorum may count. For `locks`, which goes round by round from the start:

| Step | States, 2 rounds | 3 rounds |
|---|---|---|
| each validator's votes kept, restarts through any old rounds | 35.7 million | stopped at 28 million |
| votes only counted, a restart as one step, useless polkas forgotten | 347,000 | stopped at 23 million |
| validators sorted; and the valid block of one without a lock is not tracked, but picked when the calm begins | 46,000 | 2.8 million |

Two keys that recover at once, with blocks, were stopped at 121 million states. But a traitor can do all that the
second key can, so that search now has no blocks, and checks only that the recovery ends.

## Sizes

On one core of a busy machine. All are exhaustive. The times in CI include compiling.

| Search | States | Time | In CI |
|---|---|---|---|
| `locks`, 3 rounds | 2.8 million | 8 s | yes |
| `locks`, 4 rounds | 147 million | 380 s, in 12 GB | no |
| `rounds`, 4 rounds | 7.1 million | 16 s | yes |
| `greeting`, 2 lost records | 4.9 million | 10 s | yes |
| `greeting`, 2 lost records and a builder | 10 million | 25 s | yes |
| `greeting`, 3 lost records | 37 million | 109 s, in 3 GB | no |
| `recovery`, 4 rounds, 2 losses | 7.5 million | 20 s | yes |
| `recovery`, 5 rounds, 1 loss | 49 million | 169 s, in 4 GB | no |
| `recovery`, two keys | 321,000 | 4 s | yes |

| Rule taken out | Found | After |
|---|---|---|
| holding back later votes | a halt on a stale lock | 139,000 states |
| the justification | a halt on a lock whose block is gone | 2,700 |
| vouching | a fork | 2.9 million |

Eight more rules are taken out in the same way. All sixteen searches take about 40 s, three at a time.

## What it found

Five faults in the new engine and its design. Each was first seen by reading, while its rule was being written into
a model, and the search then confirmed it. Having to say exactly what a rule assumes was worth more than the search.

1. **A recovery forked** with one lost record and one traitor. It took its lock from answers that promised nothing: an
   answerer could still precommit in an old round, and complete a decision with the key's forgotten precommit.
   Now the key first draws everyone past those rounds, and asks again.
2. **A key that was recovered twice signed twice**, in the round that it had jumped to. It now signs only a fixed nil precommit there.
3. **A halt, with one traitor and no crash.** A state machine that has a decision and lacks its block ignores the timeout into
   the next round, and the inbox held the block back until that round.
4. **A halt after lost pushes.** A polka's votes reached CometBFT's vote set and not the pacer, and repair does not send what the set holds.
5. **The fix for 1 forked.** A certificate ended the recovery with no lock, and the key could still prevote at that height.

Comparing the code with the model's single steps also showed a race, which no model here can find: a recovery read the newest
height before it had heard everyone, and not after.

The first model of recovery could not have found 5, because it had no step for learning a certificate.
A model is as good as its last comparison with the code, and [spec/README.md](../../spec/README.md) lists what to compare.

A change of keys in `handover` takes 1.5 million states and 4 s. Writing it showed two more faults, since the code counted slots where the argument needs machines:
[a retiring key vouched for its successor](../bugs/consensus/retiring-key-vouches.md), and [the reverse](../bugs/consensus/next-key-vouches.md).
