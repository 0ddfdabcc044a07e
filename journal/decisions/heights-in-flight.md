# Three heights in flight

## The problem

On 100 machines, 142 ms of a typical receipt's 330 passed before its build began, and only 40 of those were a trip ([the run](../runs/where-the-time-goes.md)).
A height took three trips, and a transaction waited on average half a height for the next cut, or a whole one at the p99. With a third paused, a long height counted twice.

## The decision

Tendermint stays as it is at the open height. Round 0's proposal and prevote run up to two heights ahead, signed by the node key. [The design](../../docs/design/consensus.md#three-heights-in-flight) has the rules,
and [another entry](recovery-beside-first-prevotes.md) has what recovery needed.

## What it gains

`trial` with 4 validators 80 ms apart, 1,000 transactions a second and the shipped client. All shared four cores of a crowded machine, so the figures are noisy. Each is one run.

| p50/p99 in ms | A height | Calm | One paused | One killed |
|---|---|---|---|---|
| One height at a time, 125 ms interval | 152 | 308/438 | 324/478 | 330/478 |
| Three in flight, 50 ms interval | 55 | 235/296 | 242/368 | 262/374 |

## What we left out of the first design, and why

| First design | What was built | Reason |
|---|---|---|
| One first prevote for each parent | One for each height | It is then Tendermint's own prevote, only early. The vote counts, repair, evidence and the memo's single number all work unchanged. The price is that an orphan's height needs round 1. |
| Round 0 ends at a deadline, however few have prevoted | A validator that cannot prevote precommits nil at once | That vote is saved and repaired, so the old waits stay live. A deadline would also have thrown away the work of a slow validator that the quorum needs. |
| A block holds the commit of exactly three heights below | It holds that of its proposer's tip, one to three below | Nobody needs three certificates after a jump or a power loss, and a block on a decided parent is still one that CometBFT accepts. A faulty proposer can skip a commit, and so delay a fence until its term ends. |
| A new timer for a silent proposer | The roll call's passes choose round 0's proposer | They already find a killed or paused proposer. A pass now names a validator, since which round is whose may depend on undecided heights. |
| Terms of 20 heights | Still 8 | A change of proposer costs about 10 ms at 50 ms a height, because the next one builds as soon as it has verified the parent. |
| A proposer that paces itself by the time to decide | It waits for the height three below | Decisions never come closer than a trip, so cuts do not bunch. |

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
- After a failed round, up to two more heights take round 1.
