# Three heights in flight

## The problem

On 100 machines, 142 ms of a typical receipt's 330 passed before its build began, and only 40 of those were a trip ([the run](../runs/where-the-time-goes.md)).
A height took three trips, and a transaction waited on average half a height for the next cut, or a whole one at the p99. With a third paused, a long height counted twice.

## The decision

Tendermint stays as it is at the open height. Round 0's proposal and prevote run up to two heights ahead, signed by the node key. [The design](../../docs/design/consensus.md#three-heights-in-flight) has the rules,
and [another entry](recovery-beside-first-prevotes.md) has what recovery needed. [Grants](grants.md) have since replaced the node key, and taken back most of the costs below.

## What it gains

`trial` ran 4 validators 80 ms apart, at 1,000 transactions a second with the shipped client. All shared four cores of a crowded machine, so the figures are noisy, and **nothing has run on 100 machines.**
The phases were 14 s of calm, 14 s in which each validator in turn was paused for 1.2 s, and 12 s with one paused. Every answer was checked. Two figures in a cell are two runs.

The steps were measured by taking the later ones out of the finished engine: first the prevotes ahead, and then the depth. The first row is the tree from before all of them, so its difference from the second also has other work in it.

| p50/p99 in ms | Interval | A height | Calm | Paused in turn | One paused | CPU, µs a transaction |
|---|---|---|---|---|---|---|
| Before | 125 | 137 | 280/368, 278/394 | 328/760, 318/755 | 312/452, 306/432 | 339, 328 |
| A session that never blocks, two syncs, one height at a time | 50 | 141 | 264/354 | 308/745 | 310/438 | 313 |
| And proposals ahead | 50 | 89 | 354/440 | 390/840 | 396/498 | 364 |
| And first prevotes ahead | 125 | 125 | 246/498 | 290/740 | 266/396 | 367 |
| And short heights | 50 | 52 | **225/276, 229/284** | 270/690, 266/700 | **238/348, 245/350** | 464, 478 |

The calm p99 of 498 came while the machine's load had trebled, and was not run again. An earlier pair, on a slower disk, gave 308/438 before and 235/296 after in calm, and 330/478 and 262/374 with one killed.

So the p99 falls by about a quarter, for two fifths more CPU at this low rate. **It misses the goal of 250 ms in calm, and of 600 ms when validators are paused in turn.** That phase includes clients whose own validator was paused, and we did not separate their share.

**Proposals ahead are a loss by themselves,** which we had not expected. A height then takes two trips, and the proposer fills all three places, so each block queues for three such heights.
The same queue forms in the finished design wherever a precommit takes much longer than the interval, as on a slow disk: a block is decided three such steps after its cut.
A proposer that put off its cut by the time that its last blocks had waited with a polka should remove that. [The pace](pace.md) now does.

## What was tested

With first prevotes on, the simulation passed over 2,000 seeds here. Some 800 of them have long links, and strike a steady stream of heights at a random moment with restarts, power losses, wipes and old disks. 24 more changed the roster 93 times.
Of about 1,000 further seeds with long links, two failed: [a return over slow links](../bugs/consensus/return-over-slow-links-at-short-heights.md), since mended.
It catches four planted bugs in the new rules within 31 seeds each. The rule that a first polka needs the validator's own verdict has a scripted test only, since no world steals node keys.
No model covers the choice of round 0's proposer, and nobody but its author has tried to fork the design, halt it or keep a term.

## What we left out of the first design, and why

| First design | What was built | Reason |
|---|---|---|
| One first prevote for each parent | One for each height | It is then Tendermint's own prevote, only early. The vote counts, repair, evidence and the memo's single number all work unchanged. The price is that an orphan's height needs round 1. |
| Round 0 ends at a deadline, however few have prevoted | A validator that cannot prevote precommits nil at once | That vote is saved and repaired, so the old waits stay live. A deadline would also have thrown away the work of a slow validator that the quorum needs. |
| A block holds the commit of exactly three heights below | It holds that of its proposer's tip, one to three below | Nobody needs three certificates after a jump or a power loss, and a block on a decided parent is still one that CometBFT accepts. A faulty proposer can skip a commit, and so delay a fence until its term ends. |
| A new timer for a silent proposer | The roll call's passes choose round 0's proposer | They already find a killed or paused proposer. A pass now names a validator, since which round is whose may depend on undecided heights. |
| Terms of 20 heights | Still 8 | A change of proposer costs about 10 ms at 50 ms a height, because the next one builds as soon as it has verified the parent. |

The early build, the proposal that went ahead into round 1, and the 256 heights of wariness after that had failed are gone.

## What failed

- **Keeping only an author's first two first proposals.** A height whose parent changed twice lost its proposer's third, even at the proposer, and waited out the timeout. The oldest is now dropped.
- **Ending a failed proposer's term at all heights in flight, by each validator's own marks.** A restarted validator lacked the marks, and waited a second for a proposer that the others had passed.
  Marks now cover one height, and follow from the newest certificate. After a failed round nobody takes up a proposal ahead, which ends the term within the heights that were already in flight.
- **Passes that a restart has lost.** They are sent up to four heights ahead, and are not repaired. A proposer's own nil prevote now ends the wait for it.
- **Dating the next cut by a proposal's arrival.** Each change of proposer then lost a build, 50 ms on the test rig. The roll call's answer gives the trip and the build, which date the cut.
- **Deleting the check of a header's time under old formats.** It looked as if it served only old peers. It is what keeps a third with wrong clocks from moving the time of a format 2 chain.
- **A flat five empty heights after a pause.** It made a slow network's start worse. The engine now says how old the precommits behind a block's time are.
- **Showing a first prevote to a validator as a witness.** The simulation's adversary did so, and an intact record was given up.

## What it costs

- A second first proposal is no longer evidence, since an honest validator makes one on another parent or after a restart. It can only spoil round 0, as silence can. A second first prevote is still evidence.
- A validator that the quorum does not need may see heights decided before it has verified them. It used to verify them late, and vote in vain.
- After a failed round, up to two more heights take round 1. A proposer that spoils its own rounds keeps the heights that it has in flight.
- `internal/consensus` has grown by about 300 lines, where it was meant to shrink. [It has stayed larger](consensus-size.md).
