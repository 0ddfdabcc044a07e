# Whose bundle goes next

[scheduler.md](scheduler.md) has since replaced the debts, the earned time and the order of turns. This is the record of them.

## The problem

A proposer has little time for its passes, and the first unsettled bundle holds up all behind it. An audit found two ways to use that.

- **A chain.** A bundle collects what the one before paid into the sender's own invoice, carries it through 14 free legs, and pays it back in.
  It costs 16 passes, where independent ones share theirs. The queues of different *sets* of applications took turns, and the sender chooses the set.
  Large memos behind a chain then filled the bound on all waiting bundles, and large calls were sent again in each of 18 passes that no deadline could stop.
- **Slow legs.** 300 bundles with a 1 ms leg all expired: a call that ran out of time was thrown away, and the next was as large.

## What was built

1. **Payers take turns by cost**, which is legs times (legs plus bytes of calls / 128), and those with little waiting go first. The payer is the sender until there are fees.
   The same cost sizes a window, so a pass has at most 2.25 MiB of calls. A bundle may have 16 KiB.
2. **Each pass is charged** to the payer and the applications of the bundle that it leaves at the front, and each settled bundle pays off an eighth of a pass. A call that
   runs out of time is charged too. Whoever owes too much goes to the back, and once only such bundles are left the passes end at a quarter of the block interval.
3. **Finished work stands.** A call that is cut short ends the window where it got to, and one that fails gives up only its application's unsettled bundles.
   Behind a backlog no window opens after 150 ms, no pass begins after 350, and a window that would not finish by then is halved.
   In a calm first round on the target rig (100 four-core validators, 80 ms apart) the deadline cuts those times to 66 and 99 ms, and at most 49 more can be earned.
   Work earns more: 8 µs for each transaction of the cut and 400 µs for each bundle settled, up to two thirds of what is left of the round.
4. **No bound refuses a bundle for what others sent.** A payer has 8 MiB of its own. Past 64 MiB in all, those that have waited longest are refused, so a new one always has its turn.

| Option | Why it lost |
|---|---|
| Cost as read from the bundle, and nothing else | A chain of two legs looks cheaper than an honest bundle of three. |
| Charge payers only | Keys are free. |
| Defer every user of any application in debt | A chain frames the ledger by adding a leg there. A bundle must touch all those in debt. |
| A resolver for each group of applications | One bundle can name all twelve. |
| A bound on waiting bundles for each application | Those that wait for a hung application would fill the ledger's too. |
| 4 KiB for a whole bundle | Workloads send memos of 100 KB, and no pass carries a memo. |
| Drop the manifest's `overruns` | Each of 100 proposers would find a 3 s leg again. It stays as the memory between heights, and a retry is now one more rank in the queue. |

## The attacks, before and after

4 validators on one shared machine, 125 ms blocks, no delay, one run each. The victims send 10 singles and 20 bundles a second, and their calm p99 was 116 to 147 ms.
Before is `07741de`. The p99 is in ms.

| Attack, from one key | Bundles' p99 | Singles' p99 | Heights a second |
|---|---|---|---|
| Control: independent bundles of 16 legs, 200 a second | 167 → 218 | 167 → 220 | 8.0 → 7.9 |
| Chained, one set, 200 a second | 347 → 174 | 348 → 156 | 5.3 → 7.9 |
| Chained, one burst of 1,000 | 11,400 → 208 | 347 → 212 | 6.0 → 7.9 |
| Chained, 127 sets, 200 a second | 32,300 → 164 | 346 → 164 | 5.3 → 8.0 |
| 2,500 chained, then 280 with memos of 120 KiB | 37,000, with 3,122 refusals → 237 | 348 → 237 | 5.3 → 7.9 |
| 250 chained, then 250 with a call of 120 KiB | 499 of 500 failed → 181 | 1,528 → 181 | 2.2 → 8.0 |
| A ring of 200 keys, 16 legs, 200 a second | 349 → 195 | 349 → 184 | 5.3 → 7.9 |
| The same with 3 legs, 1,000 a second | 349 → 202 | 349 → 202 | 5.5 → 7.9 |

The machine's load average was 3 to 11 before and 28 to 155 after. The first four rows were also run at 50 to 180, where the control had 636 ms and the others 258 to 396.
The rings are weak evidence, since turns broke their order and many of their bundles were rejected. `TestChainedBundlesHoldUpNeitherOthersNorTheHeight` has chains that hold in any order.

A chain costs as many passes as ever: 3,739 for 200 bundles, against 3,156. But it takes 87 heights to get them, not 18, and that holds for an honest chain too.
A burst of 200 independent bundles of 16 legs from one key takes 5 heights, not 2.

Honest traffic is unchanged. At 30,000 tx/s on 4 validators 80 ms apart, 12 to 15 s a phase, one run each:

| | Passes | Build, ms | p99, ms |
|---|---|---|---|
| `steady.json` | 4.0 → 4.0 | 17.0 → 16.9 | 442 → 434 |
| `hot.json`, `one_pool` | 4.0 → 4.0 | 17.3 → 17.5 | 438 → 440 |
| `hot.json`, `many_bundles` | 8.6 → 8.5 | 34.0 → 34.5 | 444 → 440 |

## Wrong guesses

**Plain fair queueing was not fair.** It starts afresh at each height, so 80 keys with a backlog were first in line every time. Hence the payer's whole backlog counts.

**A hard stop at 150 ms starved a slow machine.** With a load average of 111, `steady.json` failed with a bundles' p99 of 6.3 s. Calls were slow whatever their size, and halving
the window each time only settled less: 256 of 1,500 in a test. A window under way now has 200 ms more. Side by side with the old code at a load of 100, both then
missed the limit, at 2.6 s (old) and 3.4. At 160, with 6,000 bundles a second, the p99 was 1.2 s (old) and 1.9. A deadline that binds does cost such a machine something.

**A fixed time is a fixed number of bundles a height, and a backlog makes heights long.** On four slow machines at 30,000 tx/s, heights after a 15 s stall took 1.15 s and brought
2,000 bundles each, more than the passes settled. The rest piled up to the bound, were refused, and came back signed anew: `crashes.json` and `disagreement.json` failed.
The 18 passes that used to run whatever the time had hidden this. Hence the time that work earns, and three lesser mistakes that the same backlog showed:

| Mistake | In a test | Now |
|---|---|---|
| A fixed time | 1,226 of 3,500 bundles settled | all |
| A call that ran out of time only because the window had doubled was charged, so a busy payer was taken for a chain | 1,226 of 3,500, even with earned time | all |
| One call that had waited for a core halved the window | 250 of 500 | all; it takes two slow passes |
| A waiting bundle weighed 1 KiB more than its bytes | 51,424 of 100,000 could wait | all; 256 bytes more |

On a faster, shared machine the failure needed 30% bundles (16,000 tx/s, 4 validators of 2 cores, a 15 s stall). Two runs side by side: the fixed time never drained and refused 540,000
after ordering them, and this drained in 40 s. Two more: `07741de` drained in 30 s and refused 17,000 at admission, and this in 20 s. It refused no bundle in either.

**Only the first 20,000 in line reached the resolver.** So 21,000 chained bundles from fresh keys, under 4 MB, hid all others behind them, whatever their applications.
The bound is now on what settles. With 150,000 in line the resolver takes 35 ms to start, and 10 ms for each deferral.

**A retry was due at single heights,** 1, 2, 4 and so on after the overrun, and retries come after all other bundles. Under a backlog an unlucky bundle missed each and backed off untried.
It now stays due until it overruns again. Retries also ran in reverse, which had meant newest first and had come to mean the largest backlog first.

**Deferring could starve.** A payer with slow legs was deferred twice before its first bundle settled, at every height. The passes now end early only after a deferred bundle has had its turn.

## What is still weak

**A fresh key for every bundle** is first in line if its bundles are the cheapest. Other applications' users get past after 54 passes, but those who touch all that the chain needs
wait behind it: 4 heights behind 400 bundles, in a test with calls of 0.5 ms. By that measure about 800 a second keep them waiting for as long as they last. Chains in several
applications, or diluted with eight harmless bundles a pass, can take the whole 150 ms, and what the harmless ones earn. Only a payer that costs something ends this.

A few dozen keys can push 64 MiB of memos past bundles that wait for a slow application, which are then refused and must be signed again. 55,000 waiting bundles cost
each node about 10 ms a height, and the proposer 10 to 19 more. A bundle that alone needs over 350 ms, or 150 for one call, expires.
