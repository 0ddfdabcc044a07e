# Costly work, and the users of other applications

**Problem.** Sixteen payers that burn gas in one EVM instance raised another's p99 from 139 ms to 253 with singles, and to about 310 with bundles. The goal is a fifth more at most. [We had guessed](evm.md#speed) that the wait for a busy application was the cause for singles.

That guess was wrong: that wait is made only for bundles. A proposer simply waited for every application's segment, for up to its patience of over 100 ms. A longer height then brought a larger segment. An application that was far beyond its limit did no harm, since it was behind and not waited for.

[The scene](bystanders.patch) has four whole nodes in fake time, with heights in flight and links of 40 ms. One application gets calls of 10 ms. Each cell is a bystander's p99 in ms, from one run.

| The flood, and the block interval | 125 ms: before | after | 50 ms: before | after |
|---|---|---|---|---|
| None | 280 | | 200 | |
| Singles that take half of the time | 350 | 280 | 260 | 200 |
| Singles that take nine tenths | 480 | 280 | 340 | 240 |
| Singles that take twice the time there is | 298 | 298 | 250 | 205 |
| Bundles that take a fifth | 340 | | 250 | |
| Bundles that take twice the time | 547 | | 499 | |

## Singles

The proposer now leaves such an application to settle once a quorum has run it, which costs its own users two trips and a height or so.

| Which application is too costly | Verdict |
|---|---|
| Any whose work takes over a quarter of the interval, while another has work in the same cut | 230 and 255 at 50 ms. A cut without a bystander still waited, and delayed the next. |
| The same, while another has had work within a second | 200 in both. But on a busy machine small applications wait for cores, and would be left behind although the height takes as long anyway. Their users are several percent of all. |
| **Only the slowest, if it takes over twice as long as the next, and that quarter more** | Chosen. Floods in two applications at once are still waited for. |

## Bundles

A proposer gave bundles 150 ms however short the interval, and the voters then ran their legs again. An application with costly legs now has a quota.

The obvious measure, a copy's time for each item, includes the fixed time of a call. On a slow socket that would hold cheap bundles to one a height, for good.
So a copy compares its longest run of legs with one of half or twice the size, and takes the slope. While all runs are alike it takes their mean, and the quota itself then makes the next one differ.
A short budget for the call would need no estimate, but a first leg that outlasts it is listed as an overrun, and a wait for a core would cut off honest ones.

`TestCostlyBundlesDelayNoOtherApplication` is the scene above at 50 ms, where calm has a p99 of 200 ms.

| The flood | Before | A quarter of the interval | A fifth |
|---|---|---|---|
| Legs of 10 ms that take a fifth of the time | 250 | 230 | 230 |
| Those, for twice the time there is | 499 | 232 | 232 |
| Legs of 2 ms, for twice the time | | 244 | **238** |

We first counted as bystanders only the singles of the last second. The first ones after a silence then met heights without a quota, and the last row had 408.

**The price** is that costly bundles get a fifth of a core where they had up to half. A flooded application's cheap bundles share its quota, and a run of those opens it again.
So the flood's first heights are still long, and so are those of a flood that mixes both kinds.

## Validators that are close together

With real EVM instances on loopback, calm has a p99 of 60 ms, and the flood of bundles took it to about 100. We had put that down to a single bundle of 12 ms that runs three times.
**That was wrong.** Once `evm/measure` counted what the flood settles, it showed three bundles in each height, of about 4 ms each. The quota assumed that a receipt takes four block intervals, which is true across regions. On loopback it takes little over one.

Each figure is one run of `evm/measure isolation` for 15 s, on 32 EPYC cores. The goal is 72 ms. [A patch](bystanders-rare.patch) has the rejected options.

| Option | The flood | A bystander's p99, ms | Bundles that the flood settled | Verdict |
|---|---|---|---|---|
| As it was | Bundles | 106, 98, 100, 96, 102 | 975, 837, 981, 995, 755 | |
| | Both | 362, 351 | 139, 131 | |
| Costly bundles only at every 16th height | Bundles | 83, 80 | 51, 55 | It loses 94% of them, and still misses. |
| Only at every 256th, so that under 1% of receipts meet one | Bundles | 61 | 3 | It meets the goal by starving the instance's honest bundles too. |
| | Both | 65 | 0 | |
| A busy application is waited for 100 ms at most, in place of 500 | Both | 183, 155 | 132, 119 | One that always has over 100 ms of singles left would never run a bundle. |
| It is never waited for | Both | 101, 121 | 93, 45 | The same for any that is always busy. These sixteen payers leave gaps. |
| **The quota goes by the measured trip too** | Bundles | 75, 86, 82 | 375, 406, 378 | Chosen. The host took cores during the last two runs. |
| | Both | 337, 144, 313 | 76, 48, 46 | |

The quota is now at most a fifteenth of a block interval and four trips, since legs run three times and may add a fifth. With 50 ms blocks and trips of 25 ms or more, that changes nothing.
In fake time, legs of 3 ms on links of 0.1 ms took the p99 from 50 ms to 64 before, and take it to 52 now. **The price** is that costly bundles on such a network settle at two fifths of their earlier rate, while other applications are in use.

**The goal is still missed on loopback,** by 3 to 13 ms. Nearly every height now has just one such bundle, which runs on the proposer and then on the voters. To hide that, all would have to run it before the cut.
For both floods together, a busy application would have to be drained without a height waiting for it, by holding its new singles back. That changes the order of execution, so it needs a new format.
