# Recovery beside prevotes that run ahead

**The problem.** Once the first round's prevotes run ahead, a polka no longer shows that its voters have the certificate below. A key can precommit at N+2 while all that answer its recovery are at N. The old recovery then forks, with one traitor.
And a first prevote is never saved, so a restart could repeat one. [The design](../../docs/design/rejoining.md#votes-that-are-made-ahead) has the rules. [Grants](grants.md) have since replaced the quiet heights, and mended the last point below.

## The forgotten precommit

| Option | Verdict |
|---|---|
| Take a lock at N+2 too, once that height opens | Safe, and built first. But the key says that it votes at N+1, and then needs the answers of all again. `TestMelee` halted when the traitor fell silent in between, and so did a blackout at the last height of a key. Each would have needed an operator. |
| Lock on whatever first polka is shown | A key that is shown none cannot know that there is none. |
| Have each peer promise, when asked, to precommit nil in round 0 of N+2 | A sync inside an answer, and a liar can ask at every height. |
| **Whoever comes to the precommit of round 2 gives up round 0 of the next height** | The recovery draws its peers there anyway, so their votes are the promise. The second lock is left for a height that is decided first, when the key has not yet said that it votes. It costs one round after each height that needed three. |

The first version of that choice forked at a change of roster. A validator that joins at N+2, or moves to another machine there, has not voted at N+1 and so has promised nothing.
`ahead -DNEWCOMER -DNO_AGAIN` shows it. There the key takes both locks, unless those that stay are enough by the next roster's powers.

## The bound on a lost record

A recovered or rebooted key that vouches for its tip may have precommitted two heights above it. A wiped peer can then have signed at N+3.

| Option | Verdict |
|---|---|
| Abstain for three heights | The roster that must vouch moves one height too, and with it every rule about the end of an era. |
| **Such a key says so, and does not count toward a bound** | One bit in the answer. It still counts toward finding the chain, or a blackout would never end. |

## Quiet heights

To be quiet through N+5 after every start would send five heights to a second round at each restart of a needed validator. The memo notes the last first prevote instead, which is one write to a tmpfs.
A key that owes its fence could have stayed quiet until it has that. After a blackout of 100 that is some 67 heights without a first polka, so it prevotes at the open height meanwhile.

## Searches

All are exhaustive. The times are of one core on a machine with a load of over 200.

| Search | States | Time | In CI |
|---|---|---|---|
| `ahead`: both heights, two keys in turn, 3 rounds | 2.9 million | 17 s | yes |
| `ahead -DROUNDS=4` | 42.6 million | 273 s | no |
| `recovery -DAHEAD`: either height, 4 rounds, 2 losses | 14.6 million | 363 s | yes |
| `recovery -DAHEAD -DSILENT -DLOSSES=1` | 84.2 million | 535 s, in 8.5 GB | no |
| `greeting`, 2 lost records | 2.6 million | 64 s | yes |
| `greeting -DFRESH`, with the precommits of any of three heights | 378,000 | 5 s | yes |
| `stints -DDEPTH=2` | 3.4 million | 30 s | yes |
| `stints -DDEPTH=3 -DHEIGHTS=4` | 20.5 million | 42 s | no |

`ahead` found one double signature. A key is recovered at N+1 with a forgotten prevote at N+2, and a second loses its record before N+1 is decided. With the traitor those are three quarters of the power,
so that is beyond a recovery's bound, and was so before. The operator's page now says for how long a recovered validator counts.

The deeper search of `stints` first ended in a double prevote that the code cannot make: the model kept only a peer's last fence, and hid an earlier one from a machine whose tip lay between the two. It now keeps all.

With the rules taken out of the real engine, the simulation found a double first prevote after 3 seeds without the memo's note and after 11 without the quiet heights, and a broken lock after 746 without the spent round.
The first two are among its planted bugs. It had not missed the second lock when it was stopped after three minutes, so that rests on the model and `TestARecoveredKeyTakesALockAtItsSecondHeightToo`.

**Not searched:** two first polkas, an unattended recovery over both heights at once, and that the second lock ends in calm.

**Not mended.** A recovered key locks on a first polka without having executed its block. So thieves of two thirds of the node keys could have keys that recover just then prevote any block.
