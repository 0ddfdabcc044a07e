# Attacks on the core

## The question

Can faulty validators fork the core, halt it or keep a term? The attacker here is a model that had written none of the core. It then wrote [the grants](../decisions/grants.md) and the mends below, so nobody independent has attacked those.
It read the engine, and scripted what looked promising on the engine's rig in fake time, with seven validators 80 ms apart. The attacks are in `usurper_test.go`.

## What it found

| Attack | Before | Mend | After |
|---|---|---|---|
| At its term's last height a proposer shows its successor a twin block. The successor spends its prevote on the orphan and loses round 0. Round 1 is the deputy's, which is the attacker. | One validator built 341 of 410 heights, and two built 405 of 406. | A prevote ahead waits for its parent's polka. A proposer whose prevote is spent still proposes. | 56 of 469, and 132 of 461. Without the twin the same validators built 56 and 140 of 480. |
| Under load a proposer tells the roll call that its builds take no time. Each successor finds itself slow, and hands its term on to that deputy. | One built 82 of 160, and two 138. | A proposer compares itself with the last two others. | 32 and 55 |
| A thief of node keys asks for their fences. Each victim takes that for a second machine, and gives up its record. | With two of four, the chain stayed halted after the thief had gone. | A key in a remote signer takes a strange fence only for a reboot. | It goes on by itself. |
| A retry at Horcrux moved a precommit by nanoseconds, and those digits ask for a fence. A faulty third could copy them. | Found by reading. | Retries move by milliseconds. | |

The first figures were taken with grants already in place. By reading, the attack needs nothing of them. The two mends of its row were not measured apart.
A local key still gives up its record to a thief's fence. Its two keys lie in one directory, and it cannot tell a thief from a second machine that would sign twice.

A tester of real processes also [forked a chain in three ways](../bugs/consensus/quorum-key-forks-after-a-fail-back.md), each after the fail-back of a validator with over two thirds.

## What held

- A third that shows its last block only to its successor, and withholds its prevotes there, gains no heights.
- A third that passes its own turns toward half of the validators, and passes every honest one, built 17 of 160.
- The simulation's adversaries already equivocate, build on undecided and losing parents, and send passes and roll calls at will. Its founders now have separate node keys, and in a quarter of the storms the adversaries send first prevotes with all of them.
  On the finished code 3,900 new seeds of bare engines passed. Some 1,500 with and without whole nodes had run on the way, of which two failed for an oversized batch in the lanes.

No fork was found among validators that each hold under two thirds.

## Not tried

- A faulty third that prevotes without checking, so that honest validators seem to lag and decline their terms. A deputy's stay is then bounded by 4 s, and nothing more is known.
- At the upgrade from `ee4f8228`, the last commit has arbitrary digits below the millisecond. By reading, a faulty third can copy an honest validator's and so give somebody one fence, which counts as a reboot.
- A thief's stints, and its hold on the victim's connections.

## The tests that a review had found weaker

| Test | Now |
|---|---|
| The auditor's check of turns in round 0 | It counts passes. The planted bug "a turn that a third can pass" fell after 6, 7 and 21 seeds. |
| "A validator that vouches while it abstains" | It has a scene. |
| A missing second lock | It has a scene, in which the key prevotes against a block that can be certified. |
| "An early build that forgets the charter" | It was hunted among short links, where few blocks stand on an undecided one. Among long links 3 of the first 13 seeds catch it, of 60. |

"A polka that counts on an orphan" no longer fell in eight minutes of seeds, since prevotes ahead now wait for the parent's polka. It has a scene too.

## A power loss of all

`trial` cut the power of 7 validators for a second, at 1,000 transactions a second, on four cores and a busy disk. Every answer was checked, and no operator acted. The figure is the longest time without a receipt, against a limit of 30 s.

| | Local keys | Remote signers of 10 ms |
|---|---|---|
| All come back | 6.3 s, 9.4 s | 6.3 s |
| One stays off | 21.4 s, 24.6 s | 22.4 s |

With one off, 15 s of that are the wait for witnesses. With over a sixth off, the chain waits for them or for an operator. In fake time, 40 validators 80 ms apart decided a height 1.0 s after their start, and 15.9 s after it with six off.
