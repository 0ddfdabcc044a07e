# History after a snapshot

A backfill now [goes on below results that no peer has](../bugs/history/backfill-ended-at-missing-results.md), and takes the settled segments from the manifest. It [pauses before the disk is full](../bugs/history/backfill-filled-the-disk.md),
and followers are [asked for more](../bugs/history/application-never-restored.md) than pruned heights. The rest stands.

## The problem

An audit replaced the disks of four validators one at a time, on a chain of 10,000 heights. Each came back by snapshot, and none fetched
what lay below it. Within a minute a verified receipt was *pruned* everywhere, with 44 MB of a 50 GiB retention in use and never more than
a quarter faulty. Reading showed the same for a rolling restart: a snapshot deleted the history that the node had, and a few minutes away
under load are enough for one.

## Options

| Way | |
|---|---|
| Say so, and advise an archive | The first promise would rest on a machine that nobody has to run. |
| Always replay | Two hours away would take 18 minutes, and a validator must vote within two. |
| Order the old heights again, upwards, beside the live ones | It needs a second copy of the node's state, and a start that is right in advance, while the retention and the peers both move it. |
| **Fetch records and results, downwards** | Chosen. Each piece verifies alone, and nothing is executed. The newest receipts come first, every step leaves a history that a peer can replay from, and it can stop anywhere. |

No certificate covers which segments a record says were settled. The certified results say the same, so that is taken from them.

## What is kept

History is a list of **stretches**, and a snapshot starts a new one. An old disk keeps its own, answers from it, and fetches only the gap.
Pruning always takes from the oldest. The backfill stops where pruning would have cut, so neither undoes the other's work.

- **The index no longer says what a snapshot skipped.** Such entries would have had to be rewritten as the gap closed. A transaction that
  was ordered below the base, and has no result here, is now pending if the newest record says that it waits, and otherwise pruned.
  *Unknown* is still given only for expiries at or above the base, and a step brings the window below its new base in the same write.
- **Late batches have a log of their own.** A file of the log goes when its newest entry does. Among live batches, old ones would free
  nothing when pruned, and a bound in bytes would take all that was fetched before the disk shrank.
- **Abandoned results are tried again.** Results that an import had jumped over were given up for good after a minute without an answer.
- **While it fetches, a lookup says *pruned*.** A refusal would fail a whole request for one ID, for up to an hour, and a client takes
  *pruned* to other nodes already.

## When it is done

It is done when peers with over a third of the power have no more, and no other that can be reached serves it. To wait for every peer would let one
dead validator hold the status for ever. So one that was away may have more: peers are asked again, at most ten minutes apart, and the
operator is told to compare the oldest heights before wiping the next disk.

## Pace

It runs only at the tip, at 16 MiB a second, with a charge for each request and each signature.
One trial of four validators, with no delay between them, at 8,000 requests a second on a busy machine: a wiped one was back after 1 s, and fetched 376 heights, about 130 MB, in 13.5 s. The p99 of all clients was 157 ms
meanwhile, against 161 ms before and 165 ms after, and the validators spent 127 µs on a transaction against 116. It has not been measured across regions, where
round trips may hold it below its rate.

### At 20 heights a second

Across regions it was far below its rate, and a wiped validator among 100 was still fetching when a run ended. A height takes 16 requests, and only 24 were open at once. That was half of what the mesh allowed three peers when it was chosen, and the mesh has since allowed four times as many.
`TestABackfillIsSeveralTimesAsFastAsTheChain` has twelve applications and round trips of 80 ms, in fake time. These are heights a second, each change on top of the last.

| | 4 validators, 50 transactions a height | 25 validators | 4 validators, 1,500 transactions |
|---|---|---|---|
| Before | 18 | 18 | 16 |
| 96 requests at once | 59 | 46 | 25 |
| 96 MiB a second | 70 | 50 | 49 |
| Steps of 32 MiB in place of 4 | 68 | 50 | 56 |
| 32 requests for each of up to eight peers | 68 | 82 | 56 |

Steps of 256 heights gained nothing over 64. One request for all of a height's results would lift the first column, but needs a second way to say that a peer lacks some. Among many validators the next limit is the eight full cuts that may be in memory, or 100 heights a second.

## A damaged batch

A batch or transcript that a replay cannot read is fetched again, checked against its certificate, and put in the log of late batches. If the peers have pruned
it, an application that needs it takes a snapshot. If that is not possible, or no peer answers within two minutes, the node stops. A start needs no old batch, since it reads
[copies of the work that waits](late-work.md). Before there were copies, it fetched a damaged one over a mesh that ran for that alone.

## An application that is down everywhere

A node that came back during such an outage took a snapshot, and its backfill stopped at the retention, above the heights that the application had yet to run.
Had each validator done so in turn, none could have replayed it. The gap now reaches down to the lowest durable height of any application, as pruning does. A node cannot tell
that outage from one of its own copy alone, so in that case too it fetches more than its retention, and raises the same alert.

## Archives

An archive never took a snapshot, so one that was away for longer than the validators' retention was stuck for good. Its status said to allow snapshots, the only way to do
that was `archive = false`, and that pruned the only copy of the old receipts within seconds. It now takes a snapshot when it must, and keeps its older stretch. A file marks its history against pruning.

The first version believed a third of the power that the next height was gone, like any node. An existing test then failed: an archive that had just started heard the one validator
that prunes before the one that does not, and lost states that it could have had. So an archive skips only once each peer [has declined the height, or been away or failed for ten minutes](../bugs/history/archive-skipped-at-a-failure.md).

A validator asks its followers only for heights that some validator has pruned. All that they send is verified, so no list of trusted archives is needed.

## What an attack found

- **A saved transaction was called unknown.** Pruning left heights in the caches, hidden only by the floor. Work that had waited for more than a window let a step lower the floor
  past them, and the next step took them for held and left them out of the index. The random test missed it, because its own lookups emptied the caches. A step now empties them.
- **It said that it was done while results were missing.** Only an import told history what it had passed over, and not an application whose store was newer than history's. Now every session does.
- **A damaged batch let a dissenter take a snapshot**, as if its next height were pruned. The batch is now fetched again.
