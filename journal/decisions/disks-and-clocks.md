# Slow, full and damaged disks, and wrong clocks

Probation and the brief waits, which this entry set against slow disks, have since been replaced by [the roll call](proposers.md).
Harder faults later found what these had missed: [a jump of clocks](../bugs/history/clock-jump-prunes-receipts.md), [a damaged manifest](../bugs/history/hole-in-history.md) and [a failed sync](../bugs/node/restart-trusts-the-page-cache.md), among others.

"A slow disk or a wrong clock on under a third does not slow the rest" had been argued and never tried, and no test had filled
a real disk or damaged a real node's files. The figures here are single runs on one 32-core machine that other work kept at a load of 20 to 70.

## Staging them

| A wrong clock by | |
|---|---|
| Setting the machine's | Hits every validator, and the clients that time them. |
| A time namespace | Moves only the monotonic clocks. |
| libfaketime | Go does not call the C library for the time. |
| A clock that is passed in | A hook in the product, which CometBFT, TLS and Pebble would not see. |
| **Building against another package `time`** | Chosen: one changed line, by `go build -overlay`, and an offset in shared memory. It needs the source, and a cold build took about 40 s. |

For a slow disk we freeze the validator's own file system over and over. A cgroup's limits would change the machine's settings, and differ between
the two versions of cgroups. Freezing delays no read, and a burst of writes can pass in one thaw, so it is a disk that stutters rather than one that is evenly slow.

## Clocks: nothing to mend

With one validator of 4, or two of 7, five minutes or ten hours off in either direction, by a jump or from its start, the p99 of the others'
clients was 545 to 680 ms, against 550 and 590 ms before the fault. Every wait is monotonic, no node compares its clock with a header's, and peers pin keys
rather than trust certificates' dates.

## Slow disks: the worst is in the middle

We expected a stopped disk to be the hard case. It costs nothing: its validator stops voting, and is soon not waited for. A disk of 200 to 500 ms
is worse. Its validator still votes, late, so it counts as present, and its turn costs the whole 1.4 s. The p99 of requests that entered
through the others, in ms, at 1,000 a second on 4 validators and 2,000 on 7:

| Each stall | none | 50 ms | 200 ms | 500 ms | 3 s | for good |
|---|---|---|---|---|---|---|
| At first, 4 validators | 605 | 730 | not tried | 1,800 | 565 | 565 |
| With probation | 600 | 630 | 1,400 | 530 | 525 | 530 |
| And brief waits for one that lags | 600 | 650 | 660 | 550 | 545 | 545 |
| The same, two of 7 | 565 | 620 | 765 | 555 | 555 | 550 |

The first version of the workload allowed 2 s, which passed that 1,800 and showed nothing; it now allows 1 s. Probation spares every turn
but the first. So a proposer that has not yet pushed its precommit for the height before now also gets the brief wait, of 300 ms. We also thought of letting
a node time its own writes and pass its turn, but the write that is stuck is often inside CometBFT, and a paused node could not say so anyway.

What remains: a disk that first stalls between its validator's precommit and its proposal costs the full wait, once. And the slow validator's own
clients suffer until they retry: with them, the p99 was up to 2.1 s.

## Slow disks again

With the roll call in place of those rules, `disks.json` failed at `98dd8ec`. The roll call's answer gave the signer's present wait for its disk, and the test of that
slowed only the signer. On a real disk the engine waits for its certificate instead, while the signer rests. So a validator that was 18 heights behind answered "no wait", and each of its turns cost 500 ms.
The p99 of the others in ms, of which the limit is 1,000. The first and last rows are whole runs on an eight-core virtual machine. The others are from a busy machine, and all but the last of them ran only these two phases.

| The answer gives | Stalls of 200 ms | Of 500 ms |
|---|---|---|
| The signer's present wait | 1,490 | 1,550 |
| The same at `e7d14fc` | 1,210 | 1,600 |
| Or its longest of late, in two runs | 950; 1,470 | 1,020; 1,660 |
| The present or last wait, of the signer or for a certificate | 950 | 478 |
| The present waits, or the second longest of the last eight for a certificate | 580 | 530 |
| **That, less the caller's own wait** | 730 | 510 |

The last wait alone is too little, since a disk that stutters has quick writes too (`TestAnAbsentProposerCostsOneTrip`). Without the caller's own, disks that stutter everywhere made everybody absent,
which in fake time cost a fifth of the heights (`TestNobodyIsAbsentIfEveryDiskStutters`). Only the disk of the engine's directory is timed so: a signer on another still gives only its present wait.

## Full and damaged disks: two things found

The tests fill a real file system, and flip one bit in each file of a crashed node in turn. No answer was ever wrong, but:

- A damaged batch of a decided height left every application waiting for ever, behind a node that called itself ready and went on
  voting on others' reports. It now [fetches the batch again](backfill.md#a-damaged-batch), and raises an alarm for the disk.
- Pebble reports some failures only through a call that must not return, so an application with a full disk or a damaged table ended in
  a panic. It now ends with an error and the remedy.

## A failed write in history

History caught Pebble's panic on the caller's goroutine, but Pebble writes most of its files on its own. We failed each kind of write in turn.

| Way | |
|---|---|
| Recover from the panic | Impossible on Pebble's goroutines. We expected it to work on ours, but a log that cannot be created panics through a deferred unlock of a lock that is not held, which ends the process. |
| Let the fatal call return | Pebble would go on writing after it has lost track of the disk. A table that cannot be written is retried for ever, and writers stall. |
| End the process there, as the kit does | The node would not stop its applications, nor name the remedy. |
| **Stop the goroutine in the file system, before Pebble sees the error** | Chosen. The disk stays as after a crash. Calls that may wait for that goroutine run on one of their own, and return the failure. |
