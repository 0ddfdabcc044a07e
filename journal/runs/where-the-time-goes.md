# Where the time goes on 100 machines

## The question

In which step of a height do 100 validators spend a receipt's wait, and is that work, a tail of slow machines, or waiting for each other?
Earlier runs had only each node's histograms, which cannot say who waited for whom. One machine cannot tell either: it carries four to seven validators at this rate,
so a quorum has no tail, and a node has six connections in place of 99.

The smallest cluster that answers it has the main job's size: 100 validators of eight cores in four regions, and eight generators. It runs `onset.json` once, through its `busy` phase,
on ee4f8228 with nothing added but [the times of each step](../../docs/run/trial.md#where-the-time-goes).

## The answer

**The machines mostly wait, so how they coordinate is the limit.** In calm the median machine is idle for 62% of its time, and a receipt takes twice the least that these links allow, or three times at the p99.
With a third away the limit is the tail: every vote then waits for the one machine whose host has just taken its cores.

This is one run, for 95 core-hours, on AMD EPYC machines with IFMA and a yardstick of 65 µs. It broke no rule and answered every request. It missed the workload's limits in all four phases below.
The machines' clocks were not corrected. They seem to agree within a few ms, since a proposal reached half of the validators 46 to 48 ms after it left in every phase, over links of 40 ms.

| | Calm, 30,000 a second | A third paused | A third withholds | Calm, 100,000 a second |
|---|---|---|---|---|
| **A receipt, in ms: typical, and slowest 1%** | **330, 494** | **550, 1,065** | **590, 1,580** | **468, 685** |
| The limit, in ms | 170 | 170 | 210 | 180 |
| A height, in ms | 153 | 252 | 256 | 172 |
| *ms from the start of a build until half, 90% and all of the validators without a fault had:* | | | | |
| The proposal sent (the proposer alone) | 41 | 73 | 93 | 129 |
| The proposal | 87, 94, 132 | 121, 127, 164 | 139, 181, 212 | 176, 190, 274 |
| Its data, checked and on disk | 87, 96, 166 | 121, 129, 187 | 140, 192, 251 | 177, 215, 400 |
| Every application's result | 88, 101, 171 | 122, 135, 214 | 142, 196, 258 | 181, 236, 400 |
| Their prevote sent | 90, 103, 175 | 123, 138, 215 | 143, 199, 266 | 182, 233, 330 |
| Their precommit sent | 138, 147, 176 | 241, 249, 271 | 240, 325, 352 | 235, 252, 297 |
| The certificate | 183, 190, 247 | 314, 321, 364 | 341, 396, 424 | 285, 296, 494 |
| The height applied, and its receipts ready | 188, 197, 293 | 317, 327, 386 | 348, 401, 450 | 300, 326, 726 |
| The long tail of that last step, from 90% to all | 96 | 59 | 49 | 400 |
| *The typical receipt's wait, in ms:* | | | | |
| Waiting for a batch, its trip, and the next cut | 142 | 233 | 242 | 168 |
| Computing: the build; then verifying and applying | 30; 5 | 45; 7 | 38; 14 | 104; 20 |
| On disk: signing and syncing three statements | 8 | 8 | 7 | 10 |
| Sending: three trips | 120 | 120 | 120 | 120 |
| Waiting for others: the height below, and the quorum's last vote | 25 | 137 | 169 | 46 |
| *The median machine's eight cores:* | | | | |
| Computing in programs | 17% | 16% | 19% | 39% |
| In the kernel, for sockets, files and waking threads | 16% | 13% | 15% | 23% |
| Idle while a thread waits for the disk | 0.5% | 0.4% | 0.5% | 0.5% |
| Taken by the host | 5% | 5% | 5% | 3% |
| Idle otherwise | 62% | 65% | 61% | 35% |
| *The last tenth to apply a height:* | | | | |
| Machines that lost 15% or more to their host | 21 of 100 | 14 of 70 | 12 of 69 | 12 of 100 |
| Their share of those last places | 62% | 60% | 34% | 62% |

**How it was counted.** The limit is four trips of 40 ms: a batch to the proposer, the proposal, and two votes. The client is in its validator's region. To those come three syncs of 1.3 ms, and about 6 ms to build and verify
a cut of 50 ms at 2 µs a transaction, or 16 at the higher rate. A withheld batch needs one more trip. The limit has no wait for a cut, so no design with blocks reaches it.

The times of the steps are medians over each phase's 78 to 163 heights. A step counts only the validators that took it, which is why the last prevote at 100,000 a second is earlier than the last result: 3% came too late to vote.
Computing and signing are the means of the median validator's histograms. The wait for the cut is the typical receipt less the time until half had applied a height, and the wait for others is what then remains, so those two rows are differences and not measurements of their own.
The cores' shares are from `/proc/stat`. They include the tunnels between the machines, which took 0.3 to 0.5 of a core. A validator sent 5,300 packets and 11 MB a second in calm, and 8,900 and 34 MB at the higher rate.

## Why the last were last

- **Slower machines.** The validators that lost 15% of their time or more to other tenants are about a fifth at most, and hold three fifths of the last places except under withholding. Which ones they are changes from one phase to the next.
  They were no busier than the rest, so they had no more work. One validator was last in two thirds of the calm heights with only 5% stolen, and we did not find why.
- **With a third paused, the last is needed.** Nine tenths had prevoted at 138 ms and the last at 215, and only then could anyone precommit. In calm the two votes take 94 ms from the median prevote to the median certificate, and here they take 191.
  The last precommit comes 30 ms after the median one although it needs no execution, so stalls of a whole machine matter as much as its work does.
- **Withholding is a fault of delivery.** A tenth get even the proposal 42 ms or more after the median validator, which is one more trip, and stolen time explains little. The p99 of 1,580 ms is a second above the median, which is the client's hedge:
  30,583 requests were admitted and got no receipt in time.
- **At 100,000 a second, work begins to count.** The build takes 104 ms, of which 51 go to the applications' segments and 25 to bundles. Some thread was waiting for a core 39% of the time, against 15% in calm, although a third of the cores' time was idle. The work comes in bursts.

## What follows

1. In calm, 142 of the typical 330 ms pass before a build begins, and only 40 of those are a trip. Shorter heights, and so several in flight, are the only cure for that.
2. Under faults a longer height counts twice: once in the vote, and once in the wait for the next cut. A built proposal also waits for the height below, for about 30 to 55 ms by the difference between its build and its sending, while its cut grows old. Heights in flight would hide the slow voter from both.
3. A client that leaves a withholding validator sooner removes most of that phase's p99.
4. The disk is not a limit on these machines: a sync takes 1.3 ms. Fewer syncs can gain only a few ms, and cheaper signatures and execution gain little until the rate is well above 30,000.

**A wrong guess.** We expected the pause to collapse the chain, as it had on slower hosts, where the p99 was 9.4 s and a needed validator began it 33 heights behind. Here it did not. The collapse depends on the worst machine at the onset, so this run does not show that it is gone.
