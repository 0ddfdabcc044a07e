# New seeds, and the finds' scripts, after the fence

All ran on a crowded machine.

## Seeds

At 4f35930d, 30,000 seeds were run: 750001001 to 750020920, 500100001 to 500109900, and 1750000101 to 1750000280. None showed a fork or a second signature. These 13 failed.

| Seed | What | Verdict |
|---|---|---|
| 1750000116 and seven others | The simulation's operator panicked on an added validator's name. | Mended there |
| 1750000107, 1750000130 | A start took over 25 s, since the simulation asked for links one peer after another, and some were silent. | Mended there: a node asks all at once. |
| 1750000128 | A reboot waited for a validator whose old machine was stuck at its last height, and no operator came. | That is [the limit on reboots](../decisions/rolled-back-disk.md). The simulation's operator now acts. |
| 500104420 | A lemma took the gap below a snapshot of the node's state for pruning, by reading its story. | The lemma now skips that case. |
| 1750000103 | Four new transactions did not apply in 190 s. All links took up to 1 s, the window was 6 heights, and five small validators were faulty. Heights took 4 s, and about a third were empty because they followed a pause. | **Open.** Probably each attempt expired; that was not traced. |

With the simulation mended, those 180 with turnover all pass. That says nothing of 1750000103, whose history changed.

## Real processes

At 7e46250d, under format 3.

| Script | Passed |
|---|---|
| leads-1, leads-1b, leads-2 | 10 of 10 each |
| K37 returning, K37 stuck, K37b | 10 of 10 each |
| K44's fail-back | 10 of 10 |
| K44 unseen | 10 of 11. The other gave no verdict: the key skipped its rounds and signed nothing twice, and the script knew only the log line of a finished recovery. |
| `handover-chaos` with `WITH_6=1`, seeds 101 to 105 | 5 of 5, with 52 episodes |

No script has a spare that comes in by a fresh block, so the fence was tested only with engines in fake time and in the simulation.

## Once stints were passed on

With the engine of 8aac5e6a, 30,000 more were run: 750116201 to 750132400, 500208401 to 500216800, 10005281 to 10010560, and 120 with turnover, from among 1000010121 to 1000010240 and the same above 1,500 and 1,750 million.
29,998 passed, and none showed a fork or a second signature.

| Seed | What | Verdict |
|---|---|---|
| 10006156 | A dissenter did not vote within 30 s of the calm. Its own copy was still sluggish, at over 2 s a call, and had five heights to run. It agreed 5 s later. | Promise 4 demands that wait. The simulation now allows two such calls for each height that is left. |
| 1500010202 | A vote for the first charter was ordered after an application had been added, and rejected for its count of programs. | The node is right, and votes anew. The oracle lacked that rule. |

About 7,000 further seeds at 67333106 found two bugs: [a halt after a power loss](../bugs/consensus/two-recoveries-missed-each-others-openings.md) (10010806) and [an exit](../bugs/consensus/session-ended-without-a-reason.md) (1000010281). The 30,000 came before those fixes.

At b5474325, with those fixes, **30,000 new seeds all passed:** 750148601 to 750164800, 500225201 to 500233600, 10015841 to 10021120, and 120 with turnover. In the engine, only the memory of `Engine.Seconded` has changed since.

On real processes at 8aac5e6a, K44's fail-back, leads-1 and leads-2 each passed 5 of 5, and `handover-chaos` with `WITH_6=1` passed on seeds 201 to 205.

## Seeds above 725 million, with heights of 50 ms

| Commit | New seeds | Failed |
|---|---|---|
| 83abbd261 | 725000001 to 725000600 | None |
| Just before d90fa0d7a, with its changes | 725000601 to 725001000 | None |
| 1c912ce49 | 725001001 to 725003800, and 200 each from 750001001 and 875001001 | None |
| c2abdc881 | 725003801 to 725005800 | 725005139 |
| 7808813b5 | 725007001 to 725007800 | 725007656, 725007735 |

**Two are open.** Each was replayed once, and the causes are read from its story.

- **725005139** is a fault of the simulation. Its operator asks for the status of a node whose engine is not yet open, and the process panics in `isAQuorumThatAwaitsTheFaulty`.
- **725007735.** Two keys that are a quorum together are recovered beside a silent validator, 13 s into the calm. Eleven seconds after their recovery they still wait their 15 s for it, and the limit of 30 s has passed. That is [mended](../bugs/consensus/quorum-key-forks-after-a-fail-back.md#a-recovery-waited-for-those-that-were-named-as-gone).
- **725007656.** A wiped node imports its applications at height 317, and so must fetch the results of height 274. Both peers prune that height within a second, and the node still calls the transaction pending half a second later. We did not see whether it then says that it is pruned. That word is dated at the height before the settlement, so it is late and not false.
