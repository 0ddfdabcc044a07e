# The door's workloads, after its late changes

## The question

[The queue](../decisions/rate-under-refusals.md) and [the bundles' gate](../decisions/hiccups.md) had changed, and `surge.json` and `price.json` had last failed on a starved machine. Was that a regression?

**None showed: `price.json` passed, and `surge.json` three times of four. But `rush.json` fails beside a flooding validator, and it and `pool.json` failed when the host took a fifth of the time.**

All runs had a virtual machine of 32 cores (AMD EPYC), `--validators 4 --client shipped`, and `--cores 4`, or 6 for `price` and `pool`. None reported a violation.
Times are p99s in ms. *Waited* is the seconds that the cores waited for the host, beside those that they ran.
The exchange's rate is all that settled, less the bystanders' 22,500 a second.

## At `98bac95d`, in order

| Workload | Waited | Verdict | Figures |
|---|---|---|---|
| `rush.json` | 443 beside 1,909 | **failed** | Bystanders in `few`, `crowd`, `fat`: **1,140, 11,450**, 500. Traders **1,155**, 550. The exchange settled 26,500 and 30,700 a second. |
| `rush.json` | 12 beside 1,629 | passed | 540, 525, 505. Traders 720, 590. The exchange 32,700 and 32,000. |
| `rush.json` | 468 beside 1,678 | **not run**: late generator | **5,900, 835**, 520. Traders **3,660**, 635. The exchange 30,200 and 29,200. |
| `surge.json` | 1 beside 1,169 | passed | Payments 442 in `busy` and 580 in `frenzy`. The crowd 660, at 26,700 bundles a second. |
| `price.json` | 26 beside 581 | passed | Payments 575, bundles 600 |
| `pool.json` | 231 beside 929 | **failed** | Payments 865. It settled **27,300** bundles a second, and left 7.5% of all requests unanswered. |

## A flood of bundles was split

`TestAFloodOnOneApplicationDelaysNoOther` failed 46 times of 300 with bundles at 20 doors, by the seed of the payers' table.
A door sees what all lanes admit, but only its own refusals. Once the exchange's singles were refused, another application in the flood's bundles seemed as busy. The flood then counted against both, and neither got the short queue.

Since `10dd3b9b` a refusal counts once for each door. That test then failed 0 times of 300, and `TestRefusalsSplitNoFloodOfBundles` failed 10 of 10 before and 0 of 40 after.

| Doors in the model, three seeds each | The ledger's longest wait: before | After | Refused of 2,660 singles for the bundles' other application: before | After |
|---|---|---|---|---|
| 30 | 465 to 610 | 300 | 0 | 0 |
| 50 | 605 to 685 | 300 | 0 to 3 | 0 |
| 100 | 795 to 965 | 295 | 13 to 21 | **16 to 52** |

At 100 doors the ledger had 53 to 70 refusals before, and now has none. Each door there sees only four of the exchange's singles in its memory, which probably explains the last column.

## A machine that has lost speed

A flood keeps its assured rate, and stops being a flood once it has less than all others together. So the door cannot push it below either, however slow the machine has become.
[One rule more](rush-again-swamped.patch) halves the assured rate of an application that is offered more than the node's whole speed, and keeps it to the short queue.

| Speed lost, in the model at the proportions of `crowd` | 0 | 30% | 40% | 45% | 50% |
|---|---|---|---|---|---|
| The ledger's longest wait | 330 | 500 | 630 | 1,585 | 3,885 |
| With that rule | 330 | 475 | 580 | 660 | 745 |

It was not kept: its one real run, below, was no better.

## At `97adfcad`, in order

No run waited over 2 s for the host.

| Workload | Yardstick | Verdict | Figures |
|---|---|---|---|
| `surge.json` | 79 | **failed** | Payments **835** in `frenzy`, against 800. The crowd 1,920, at 21,200 bundles a second. CPU 60 µs a transaction. |
| `rush-traitor.json` | 72 | **failed** | Bystanders **1,530, 935, 1,320**. Traders **1,670, 1,310**. The exchange 39,800 and 42,800. |
| `surge.json` | 75 | passed | 675. The crowd 1,140, at 26,200. CPU 52. |
| `surge.json` | 68 | passed | 555. The crowd 600, at 26,800. CPU 45. |
| `rush.json --only warmup,crowd`, with `slow_cpu` leaving each validator three cores | 66 | passed | Bystanders 575 |
| The same with the rule above | 84 | **failed** | **845** |

`rush-traitor.json` is `rush.json` with one validator that ignores the shares, but proposes honestly. Unlike in [the earlier runs](../decisions/rate-under-refusals.md#results), bystanders may enter there.
What entered there had a median of 945 to 1,110, and elsewhere 366 to 420. In `fat` the other three had a p99 of at most 505.
So the misses are probably the bystanders that wait in the traitor's own lane. A client that left it sooner has not been tried.

A steady loss of a quarter of the cores did not repeat the 11,450 of the first series, whose cause is unknown. One candidate is the lanes' credit, which knows no applications.
