# Why `overlap.json` fails: its quorum needs the slow links, and then every copy

**How it showed.** Bystanders had a p99 of 10 to 12 s against 1.5 in [`overlap.json --rate 5000`](../../runs/every-workload.md), while `overlap-quorum.json` passed. No answer was wrong.

**Found by.** Logging each build and decision, and taking the faults away one by one. An earlier entry had blamed [the work of large cuts](../../decisions/returning.md#the-wait-grew-with-the-cut), but it fails at 300 requests a second too.

## Cause

A quorum is 11 of 16. `overlap-quorum.json` always leaves 11 on good links. `overlap.json` pauses three and delays four by 200 ms, which leaves nine. For ten seconds it kills two of those.

1. **Both votes cross a slow link.** A height then takes 0.5 s, and more with loss. A request waits for the next cut, and then for that height. A passed turn adds a slow trip, since the round still needs a quorum's nil votes. That alone misses the limit.
2. **With eleven left, one stalled copy fails the round for all applications.** Its validator could vote on a quorum's reports, but only ten can report. The 132 copies begin 0.66 local stalls a second, and 0.12 shared ones come on top. A round now takes about a second, so about half meet a new stall.
   The failed proposer loses its term, and over half of its successors are absent or slow. Such a height takes 2 to 6 s.
3. **A cut after a failed round is small,** here about 5,000 transactions, while 20,000 have arrived. So a backlog grows until the rounds stop failing.

The phase also begins with only eleven, since the two that `rising` killed are still starting. The last requests of `rising` wait for those heights, which is why that phase fails.

These heights began as the two were killed, in the first row of the next table.

| Height | s | Round | Transactions | Refused by, for a late result |
|---|---|---|---|---|
| 163 | 2.0 | 1 | 5,239 | One for `auction`, one for `loyalty` |
| 164 | 2.5 | 2 | 5,223 | Ten for `escrow` |
| 165 | 1.6 | 2 | 21,594 | Nobody: two turns were passed |
| 166 | 2.7 | 2 | 5,191 | One for `notary`, one for `voting` |
| 167 | 3.6 | 3 | 5,207 | One for `voting` |

## Measurements

Each row is one run of `526a1064` with added logging, on 16 validators with `--client shipped` and `--scratch` in memory. Those at 300 a second had `--accounts 20000` and eight cores, and the others 32.
**The machine was never quiet:** its load was 20 to 125, these runs included. A p99 depends on a few heights, so only large differences count.

| Rate | The phase `overlap` | Mean height, ms | p50 of all | Bystanders' p99 |
|---|---|---|---|---|
| 5,000 | As it is | 1,071 | 2,230 | **8,500** |
| 5,000 | Only the pause and the delay, with no loss | 517 | 1,010 | **1,620** |
| 300 | As it is | 789 | 1,520 | 4,520 |
| 300 | Only the pause and the delay, with no loss | 566 | 1,120 | 1,740 |
| 300 | Those, with the loss | 681 | 1,310 | 2,110 |
| 300 | All but the stalls | 674 | 1,350 | 2,940 |
| 300 | All but its kill; that of `rising` stays | 631 | 1,170 | 4,100 |
| 300 | All but the pause | 364 | 800 | 1,800 |
| 300 | All but the slow links | 232 | 458 | 1,640 |

**Test.** `TestAStalledCopyDelaysNoBystanderWhileTheQuorumNeedsASlowLink` has four whole nodes in fake time, and one stall. The slowest bystander takes 2,580 ms. It takes 560 if nobody is down, and about 660 if no link is slow.
Without the stall it took 1,580, which is too near the limit for a test. These nodes build nothing early.

## No mend was found

| Tried | In that test | Bystanders' p99 at 5,000 | Why it is no mend |
|---|---|---|---|
| [A voter awaits no reports that only absent validators could complete](overlap-absent.patch) | 2,260 | Not run | A copy that crashes on legs then fails a round at every height, and with that `TestOneFaultyCopyWithOneValidatorDownHoldsUpOnlyItsOwnWork`. |
| [The cut stays whole if a late copy has failed the round](overlap-whole-cut.patch) | Not run | 9,800 | Three heights took 11.7 s. Two were decided in rounds 5 and 6, where cuts shrink anyway. |
| Reports of over a third stand in for a late copy, in `Tally.Agreed` | 1,640 | 3,580 | It breaks the promise that a quorum has computed each result. It does confirm the second cause: no round failed while the two were killed. |

Even with no failed round the workload is over its limit. To pass, it would also need passed turns that cost nothing on slow links.

Not tried: a proposer could wait for a quorum's reports whenever no validator is to spare. A stall would then cost it a patience and two trips, and no round. But every height would cost two trips more while a third is down.

## Caution while stalls recur

That last idea is now built, for the times at which it pays: no validator is to spare, and some copy has taken a second for a step within the last 30 s. So a third that is merely down costs nothing more.

[The scene](../../decisions/bystanders.patch) has seven whole nodes in fake time, with heights in flight. Two are down and two have links of 200 ms, and some copy stalls for 3 s twice in three seconds. Half of the bystanders are bundles.
It is harsher than the workload, whose quorum has no spare for only a sixth of the phase. The order of goroutines makes runs differ by a second at the p99.

| Bystanders' p99 in ms, with a block interval of | 125 ms | 50 ms |
|---|---|---|
| No stalls | 1,280 | 1,450 |
| Before | 6,760 | 7,380 |
| The proposer waits for a quorum's reports | 3,790 to 4,810 | 2,630 |
| It gives up on an application 50 ms after another's reports are in | 4,250 | 2,080 |
| It waits no longer than usual for its own copy: **as built** | 3,050 and 3,920 | 2,220 and 3,250 |
| A build gets 450 ms more, to confirm its bundles twice | 3,190 and 3,560 | 3,270 and 3,570 |
| As built, with no slow links | 530 | 670 |

No round failed in the runs that we traced. The tail is now bundles. Leaving an application out changes the transcript, and so the legs of every other, which must be confirmed again. A proposer behind a slow link has no time for that, so such a height runs no bundle. More time gained nothing, since every other wait grows with it.
The first stall after a quiet spell still fails a round, so the test of the known issue still fails.

## A host's pause passed for a stall

On [100 machines](../../runs/heights-in-flight-on-100-machines.md#the-fifth-answer) a host stopped one validator for about a second in calm, in the middle of a step of the ledger. Seven seconds later a third was paused, and 41 of the pause's 46 builds were cautious. The records do not say who claimed a stall, but no other running validator had a step that long.
Builds took 400 to 900 ms where they had taken 30, bundles queued up, and the p99 was 6,550 ms. In a run without caution it was 1,240. Every validator that wakes from a pause could tell of such a stall too.

Caution cannot help then, since the whole voter was away and not one of its copies. So a step no longer counts if the node's own timer of half a second came a quarter of a second late meanwhile.
`TestAStepIsNoStallIfTheWholeNodeStoodStill` has the rule. The next run on those machines had no cautious build, and a p99 of 1,710. But a host that stops only some of a machine's cores can still set caution off.
To wait for a second stall was the other option. But each validator has few, so real ones would then fail rounds for much longer.
