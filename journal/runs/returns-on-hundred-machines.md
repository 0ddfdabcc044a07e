# Where a returning validator's time went, on 100 machines

One whole `bad-day.json` at abfa9df6, on 100 four-core machines at 30,000 tx/s, reported 24.5 s to rejoin after the pause, 59.5 after the power cut, 107 after the kill and 72.5 after the partition.
The goal is a vote within 5 s of a pause and 10 s of a power cut. This page reads that run's logs and its samples, which are half a second apart. **None of the three mends has run on those machines.**

## What the figure is

It is the time until the **last** victim is, in one sample, voting, ready with all twelve applications, and within 2 heights of the newest. So it is neither the time to vote nor typical.

| Seconds from the end of the fault: median, second slowest, slowest | Pause (33) | Power cut (33) | Kill (20) |
|---|---|---|---|
| The node has its own state | 2.7, 5.8, 6.5 | 6.3, 8.9, 17.8 | 4.2, 5.6, 19.6 |
| It says that it votes, within 16 heights | 5.0, 9.5, 9.5 | 8.5, 16, 51.5 | 5.5, 7.5, 34 |
| It votes within 2 heights | **5.5**, 16.5, 23 | **9.0**, 23, 56 | **5.7**, 7.5, 35 |
| It is ready too: the report's figure | 7.0, 23.5, 24.5 | 24.5, 28.5, 59.5 | 25, 36, 108 |
| How many vote within 2 heights by the goal's time | 15 by 5 s | 20 by 10 s | 19 by 10 s |

**The goal is missed**, narrowly by the median and far by the slowest. After the partition 49 of 50 were back in 1 s.
The 59.5, the 107 and the 72.5 are each one machine that lost 39 to 47% of its time: validator 79, and twice validator 16. The 24.5 is validator 16 too, which lost 20%.
This reading takes the newest height a little differently from the report, and has 108.5 and 73.5.

## The median after a restart

| Seconds after the kill | What the logs show |
|---|---|
| 2.1 | The node has started. |
| 4.2 | It has its own state. It votes at 5.5. |
| **9.3** | **The applications begin to load.** Until then they use no CPU at all. |
| 19.6 | The ledger has loaded, and made its first leap, which took 3.0 s. |
| 25 | After about 15 further leaps among the twelve, it is ready. |

After the power cut these were 1.4, 6.3, 9.3, 19.4 and 24.5 s, with 24 further leaps. The cores were 18 to 22% idle in those phases.

### Nine seconds were the trial's own

At the first start, on idle machines, the first application ran 9.0 to 9.5 s after its node on all 100. Since c901b565 the kit lists an application's methods at each start, by a call without a sender.
The trial's hook took that for the carrier of every spike entry that has none, and the file has three of 3 s. `TestAnApplicationStartsWithoutAStall` reproduces it.

- `rebooting` and `mend4` had a third and a fifth of the validators without applications for 9 s too long. So had any run since c901b565 with spikes and a restart.
- 1,836 of each count of stalls in the report are false: twelve for each of 153 starts. That leaves 200, 286 and 190. A spike that never fired could not have been noticed.
- We first suspected a timeout of the machines' network, and then the size of the genesis. A hooked application with an empty panel starts in 0.1 s, with one validator or 100.

### Each leap was the reason for the next

Of 2,618 leaps, 1,130 began where the last had ended, with no session between. Their median was 5 heights in 0.6 s, and 424 skipped three heights or fewer.
After the pause, the 22 validators without such a leap were ready at most 1.0 s after their last application's first leap. The seven with three or more needed 4 to 10 s. They lost 1 to 22% of their time.

A copy leapt if it trailed its node by 16 MiB. That included the two newest heights, which a leap does not skip. A leap of the ledger takes about a second however short it is.
We infer that while a backlog drains, that second and two large heights make 16 MiB again. Now only what the leap skips counts. The logs have no heights' sizes, so they cannot say how many leaps that saves.

## The pause

Twenty-three began their jump within 0.9 s. **Ten began it after 1.6 to 4.1 s**, and replayed meanwhile. No log line says why.
A survey that finds too little is repeated after 5 s, and one that finds nothing after nine times its length, which fits. We infer that two of its three peers had woken with it, or that their calls failed.
Signers are asked first, so that should be rare, and we did not find why it was not. The survey now asks another peer in the place of each that has nothing.
Expect little for the median: the quicker of the ten voted only about a second after the rest.

## The slowest

Validators 16 and 79 did not leap for ever. They were short of CPU, with 7 to 11% idle. Their jumps took 10.8 and 8.5 s, where the median took 1.7 and 4.6.
Then **their node's own state ran slower than the chain**. Validator 79 replayed for 33 s more. Validator 16 voted at 304 s, fell behind again, and was 77 heights behind at 352 s, with no fault.
It came back only when `withhold` slowed the chain. Its replay of 45 s waited for peers for 0.4 s. Neither jumped again, which fits the rule that [no height is skipped while the engine has its certificate](../decisions/needed-and-behind.md).
That is not mended. Their jumps were no quicker than the chain either, so the remedy is less work for each transaction.

## The other lines

- **Leaps without an absence:** 405. All but 20 fall in or just after the two phases of local spikes, and skip about 10 heights in 0.3 s. So a stall of 3 s is just over the threshold, on a healthy machine too.
  The mend above raises the threshold by two heights. Of the 20, two follow a shared spike, and the rest are on five machines that were short of CPU or just back.
  No healthy machine leapt in a calm phase, and no leap is logged as failed.
- **"Application is away":** 1,841, all refused connections. 1,836 are one for each application and start, from the sleep above.
- **Alarms of a stall:** 271. The sleep at the first start caused 100, the partition 140, and 31 came from a woken node's first look at its clock.

Validators 25 to 57 log in another format, which a count of only the usual one misses.

## The two mends in fake time

`TestBadDay -day 16 -among 100 -packet 500us -seconds 14`, seeds 1 to 3, p99 in ms. Runs of one seed differ by up to a half, so this shows neither gain nor harm. The two were not run apart.

| | Before | With both |
|---|---|---|
| `-fault paused -behind 10s` | 3,953; 2,965; 2,412 | 3,514; 2,511; 2,556 |
| `-fault handover -away 12s` | 3,784; 4,375; 4,226 | 4,919; 2,932; 3,360 |

## Not explained

`starved.json` has no spikes and no restart, so the hook is not why its `waking` fails. It was not run for this page.
