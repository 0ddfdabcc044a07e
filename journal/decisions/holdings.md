# Holdings, in place of polls

## The problem

A proposer cuts at its own tips, so an owner that withholds makes voters fetch within the round. [Polls](polls.md) and [doubt](doubt.md) answered that with
complaints, questions and prefetches. Liars could put honest lanes in doubt, and everyone fetched every withheld batch. On 100 real machines 37 lanes were in doubt on average during `withhold`.
Prefetching was also a second way to make a node fetch, verify and log, and half of the lanes' tests bounded what a hostile poller could do with it.

## The design

Each validator tells the coming proposers which batches it has had from their owners. A batch that a quorum holds is cleared. A lane is cut beyond that only while it is not tardy.
[`holdings.go`](../../internal/lane/holdings.go) has the rules. The last code with polls is the parent of the commit "Cut lanes by holdings".

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to name a chain | Sequence number, count, and one byte of up to eight digests, from a column that the sender draws anew. About 13 bytes a lane. | The tip's digest is 34 bytes, and says nothing to a proposer that lacks that very batch. Numbers alone let a fork pass for its sibling. A fixed short prefix can be made to collide. |
| When to judge | At the cut, from the latest message of each validator, with one array of differences for each lane. | Marking holders as messages arrive needs a walk that a lane sent in reverse makes quadratic, and a new proposer would have no history. |
| Who counts | Every validator that tells. | Only recent voters: then abstainers could not make victims fetch, but a third of liars and one honest laggard would keep every lane out. Real networks always have a laggard. |
| A batch that nobody clears | It is trusted again once its owner has reminded everyone twice, after 4 s. | Never: liars and one crashed validator could censor for good while heights commit. |
| Where victims fetch | From a neighbour within 15 ms, and from the proposer too until that neighbour has helped. | The proposer alone serves 32 MiB a second, and 33 victims of 33 lanes need twice that. |

## Figures

`TestBadDay -day 40 -seconds 12 -seed 3 -leaders 1 -slowness 0.55 -steal 0.1`, in fake time. Each is one run, so differences under a third are noise.

| p99 in ms, and of what entered at honest validators | Polls | Holdings | Also: only cleared batches count as left out |
|---|---|---|---|
| `calm` | 381 | 374 | |
| `inject` | 1,112 | 1,375 | |
| `withhold` | 989, 559 | 1,163, 757 | 1,145, 841 |
| `withhold`: honest rounds lost | 0 | 7 | 0 |

**So holdings did not shorten `withhold` in this run.** What they gain is elsewhere. Seven whole nodes of which two slander every lane now have the p99 of a calm, 321 ms, also when the quorum needs the liars.
With polls that was 452 ms among 19. The lanes lose three topics, two offences and two costs of blame, and no peer can start a fetch outside its turn.

**The price.** Faulty validators that hold a batch count towards its quorum, whether or not they vote. Its victims then fetch it within the round, where a prefetch would have been earlier.
In the siege `vouch` 3.6% of verifications waited for data, no round failed, and the p99 was 429 ms.

On 100 real machines `withhold` had a p99 of 2,540 ms, where polls had had 4,160 before terms and vouching. The median validator fetched 350 kB a second and verified in 25 ms, so the slowest voters set the pace, and not the data.
In `inject` the restricted lanes kept the backlog of signatures from ever emptying. Groups took 2 ms in place of 17, and the median validator took itself for starved. The other lanes now gather by themselves; that gain is not measured.

## What failed

- **Voters held withheld batches against the proposer.** Those who had the batch, and the faulty, were a quorum, and deposed seven honest proposers in 12 s. Voters are not told holdings, since that would cost 100 times the bytes.
  Now a voter that sees an old batch left out tells everyone its holdings once, and counts the batch only when a quorum holds it.
- **The first missing batch, by number, stood for the oldest.** An owner could hide a withheld batch by sending a fresh one with a lower number. The hoarder of the engine's tests did so by accident.
- **Clearing batches that had expired on arrival** let a flood of them keep its lane full. Polls had skipped those too.

## Silent neighbours

A voter that lacks a batch asks a neighbour, and the proposer too unless that neighbour has helped before. A silent neighbour was never blamed, since the proposer had been asked at the same moment, so a third of the draws went on being lost.
One with an overdue request is now drawn last. One that has helped is waited for twice as long as it then took, and after that the proposer and a second neighbour are asked together.

These are the fetches that needed a request in `TestBadDay -day 40 -fault withhold -seconds 16`, in the 8 s with most of them. Each includes 25 ms in which the batch may come by itself.

| ms, seeds 1 and 2 | Median | 90% | 97% |
|---|---|---|---|
| Before | 38 to 42 | 96 to 116 | 137 to 158 |
| After | 37 to 42 | 82 to 110 | 113 to 136 |

The receipts' p99 went from 1,529 to 1,205 ms with one seed and from 2,002 to 2,623 with the other, so it shows nothing. **In that rig a third that is paused costs more than one that withholds:** 1,644 and 2,793 ms.
Both wait for the slowest machine that is needed, and the worst runs are those in which the proposer fails at the onset and the next heights each lose a round.
