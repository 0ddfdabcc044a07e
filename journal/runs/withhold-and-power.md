# Why `withhold` and `power` collapsed on 100 machines

The run is a whole `bad-day.json` on abfa9df6, with 100 validators of four cores at 30,000 a second. Times are seconds of that run.
Both collapses seem to have begun with one slow machine, validator 16, which lost 27 to 63% of its time to other tenants. **Neither mend has run on real machines.**

## `power`: bundles starved

**What the records show.**

- Heights stopped at 147.5 s. At 148.6 s validator 16 refused height 1162: "exchange: its result is late". Its copies of the ledger and the exchange had been catching up a second before.
- Until 164.5 s the ledger's singles got receipts at only some heights, and until 171.5 s the exchange's. The other ten applications settled at every height.
- Every bundle of the workload touches one of those two. None settled from 147.5 to 164.5 s, and none of the exchange's until 171.5 s.
- Each of the two was normal from the height that first ran its legs, on the same machines.
- Two of the three proposers waited 533 and 409 ms for segments, where the median voter ran the ledger's in 98. They then spent 37 and 14 ms on bundles. So the scheduler was not short of time. It had no bundle to run.

**The cause, inferred.** A voter that is overdue calls its copy late. If the sub-block had legs, it stayed late until it had run legs, or for a window, even if it had never got as far as those.
With 67 left, one late copy leaves no quorum on time. Proposers then draw lots for each application: half leave its new work out, and half wait for the slowest machine's report.
Legs run only if all of a bundle's applications win the lot and clear their backlogs in time, so the one thing that could end this hardly happened.
No log says who called itself late. `paused` had as few validators and as slow a machine, and its bundles did not starve.

**The mend.** Legs are to blame only if the copy has begun them. `TestACopyThatWasTooSlowToBeginLegsIsOnTimeOnceItHasCaughtUp` has four executors, and fails without it. The rig in fake time has no bundles, and so no figure.

**What is left.** A copy that has begun its legs, and is still running them when another megablock is decided, stays late as before.

## `withhold`: 34 were missing, not 33

**What the records show.**

- No honest validator was distrusted. Every such line names one of 25 to 57, for equivocation, an invalid batch or a forgery.
- Validator 16 had been catching up since 323 s, at about the chain's pace. It began the phase 76 heights behind, reached the tip at 378 s, and verified 8 proposals, of which it refused 7. So nearly every quorum needed a withholder's vote.
- The median validator verified in 20 ms, yet a decision came 705 ms after the proposal. In `equivocate` that was 136 ms. Heights took about 0.5 s while the faulty sent to 66 peers, and up to 2.5 s while they sent to one.
- The faulty lanes were the tail. The 27 worst entry validators were all faulty, at 24.5 to 28.6 s. The honest had 5.2 to 18.4 s.
- The slowest were sent from 364 to 370 s, and settled during `inject`.

**The cause of slow heights.** A validator that lacked votes asked for them once the height was overdue, which was 4T + 2W after it opened. T is half of what recent heights took to decide.
So each wait for withheld votes lengthened the next.

The rig's new fault `outnumber` keeps the worst machine behind while a third withholds:

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 16 -among 100 -packet 500us -seconds 25 -fault outnumber -behind 10s -seed N

Each figure is one run, in ms. A cell has one for each seed from 1 on. Runs of one seed differ by up to a half. With 31 validators it was `-packet 400us`.

| A validator asks | p50, 16 validators | p99, 16 | p50 and p99, 31 |
|---|---|---|---|
| Once the height is overdue | 2,385; 1,975; 2,183 | 6,331; 5,006; 5,423 | 4,055 and 11,526 |
| At once after its own vote | 693; 1,181 | 2,058; 3,433 | |
| 200 ms after it | 940; 1,345 | 2,256; 4,243 | 1,643 and 5,354 |
| **200 ms after it, or half more than the quickest recent height** | **1,080; 1,485; 1,790** | **2,186; 5,340; 5,176** | **1,347 and 4,565** |

The p50 fell in every seed. The p99 fell in only two runs of four. The two simpler rules would ask at every height, the first always and the second on a slow network.

| Other faults, 16 validators, p99 | Before | After |
|---|---|---|
| `calm` | 620 | 649 |
| `paused` | 1,313; 1,310; 1,453; 2,006 | 1,654; 1,395; 1,849; 1,386 |
| `withhold` | 1,751; 1,457 | 1,865; 1,391 |

**The cause of the tail, inferred and not mended.** From 364 to 368 s the faulty sent their batches to validators 2 to 68. Validator 89, which proposed at 369 s and built 12 of the phase's megablocks, was not among those.

- An owner reminds its peers after 16 heights, and a tardy lane is trusted again after 32. Those are meant as 2 and 4 s, and were about 16 and 25. A hand-off is also taken back after 16 heights.
- A client calls a transaction lost only if over half lack it. It does not time out while others settle, and its hedges were probably spent: it made 1.44 attempts a request.
- From 381 s those lanes were restricted, and shared an eighth of a cut.

Counting that patience in time as well as in heights is the next thing to try. It also decides when batches go stale and how long the log keeps them, so it is no small change.

**Also not mended.**

- Validator 16 replayed for 45 s without gaining on the chain, and did not jump. That is [a known gap](../decisions/needed-and-behind.md), and it is what made 34.
- The 44,856 refusals as `overloaded` were not traced.

**What failed.** The rig first cut the worst machine off. With the withholders that left no quorum of links that answer probes, and cuts were soon empty, which the real run's were not. The p99 was 20 s.
`-fault withhold -behind 30s` showed no collapse, since the worst machine recovered as the fault began.
