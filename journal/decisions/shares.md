# Shares: an assured rate for each application, and a short queue beyond it

## The problem

A lane is first in, first out, and its credit is two seconds of a configured `capacity`. A flood on the exchange filled it, and bystanders waited 3 to 7 s.
[Rations](rations.md) fell to one faulty validator, and [the door](door.md) refused too late, behind each stream's inbox.

## The design

[Scheduling](../../docs/design/scheduling.md#shares) has the rules. [Later changes](rate-under-refusals.md) made the long queue vary. It is a committed rate with a best-effort excess, and has no control loop. A refusal takes 140 ns (`BenchmarkRefusal`).

| Option | Why it lost, or won |
|---|---|
| A share of what is unordered | On paper. A stall fills it, so the largest application would be refused in every fault. |
| A rate that follows the delay | That was the door. A fault and an overload look alike. |
| The highest rate seen so far | On paper. A network at 30,000 a second never sees more, and then cannot drain a backlog. |
| **A rate from the machine's own speed, and a queue beyond it** | Chosen. Neither a fault nor a peer can lower the rate. |
| Judging a flood by what is offered | On paper. Retries and junk would make the ledger a flood on a busy day. So it goes by what is admitted. |

Payers share a reserve by Choudhury and Hahne's dynamic threshold: each may have half as much as is left. That needs no fitted bound on a light payer.
A proposer bounds each lane by twice the offer that over a third of the power has reached, so the faulty cannot raise the bound.

## Real runs

Four validators and the shipped client, once each. The **first** constants took a core to carry one transaction in a signature's time, assured 55% of that, and had a short queue of 0.15 s.

| On a quiet machine (yardstick 76 to 97 µs): p99 in ms | Limit | Before | First constants |
|---|---|---|---|
| `rush.json` unchanged, 4 cores: bystanders in `few`, `crowd` and `fat` | 800 | | **590, 505, 468: passed** |
| The exchange's users in `few` and `fat` | 1,000 | | 605, 466 |
| The exchange settles a second in `few` and `crowd` | 15,000 | | 24,300, 23,900 |
| `surge.json` shortened: payments in `busy` and `frenzy` | 600, 800 | 505, 1,210 | **925**, 1,065 |
| Its admitted bundles | 2,000 | 3,560 | 1,620 |
| `pool.json` shortened, 6 cores: refused | 0 | 21% (its host was busy) | 1.2% |
| `peak.json` shortened, 6 cores: `peak`, `region`, `step` | 600, 2,000, 1,000 | 925, 610, 7,200 | 595, 870, **13,100** |
| `step`: settled a second, and p50 | | 93,200, 1,750 | 107,000, 770 |

`busy` was refused in part, since the ledger has 72% of its payments, and the node took itself for much slower than it was. So a core now counts for 1.4.

On a machine that others were using, `rush.json` with phases of 12 s had 3,840 and 2,880 ms in `few` and `crowd` before, and 760 and 870 with the first constants and a short queue of 0.2 s.
With a core at 1.4, three runs there had 1,110 to 5,400 and 5,300 to 16,200, two of them with a late generator. **The speed is measured once, so a machine that later loses half its time admits too much.**

| On that shared machine | First constants | A core at 1.4 |
|---|---|---|
| One validator has no door, and is sent 90,000 a second: the others' p99 | 685 | 1,225 |
| The same beside a crowd at the other doors | 3,140 | 5,600 |
| One core at three times 19,000 a second, with retries: settled | 96% | |
| Two cores at three times 36,000, with retries: settled | 114% | |
| One core at three times 22,000, one try: settled, and the admitted's p99 | 94%, 3,140 (no shrinking queue) | |
| Two cores at three times 42,000, one try; they carried only 29,000 before it | | 59%, 11,650 (late generator) |

That validator still proposed honestly. The cut's bound was not run against no bound.
Short runs of `bad-day.json`, `pool.json` and that flood with a core at 1.4 left many unanswered, at loads of 140 to 300 and with late generators. [The quiet runs](../runs/with-shares.md) came later, and led to two changes.
On 24 machines of eight cores, `peak.json` had nothing refused, and a p99 of 980 ms in `step`.

In `TestBadDay` on 31 validators, with the first constants, `paused` had no refusal. An outage of 3 s had a p99 of 4,105 and 4,574 ms, against 5,059 with a door that hardly refuses.

## What failed

- **Shrinking the long queue by the part that it refuses** fed on itself. After an outage of 10 s the p99 was 14.3 s, against 12.2.
- **Shrinking it by what is offered beyond the speed** (6888ba18) counts retries as offers. `starved.json` then settled 25,000 a second in small cuts, with a p99 of 49 s. A queue of 0.36 s on two cores allows just that rate. The queue no longer shrinks.
- **Leaving out lanes that cuts pass by** let every door believe that it was alone once all lanes were late. Their batches now count when they are ordered.
- **Counting bytes in full** made a bundle cost nearly two singles, which put `pool.json` at its assured rate.
- **Retries that earn 1.5 a receipt, and a timer of 12 s,** kept the network full. New requests had a p99 of 24.6 s after the flood. Earning by the receipt's delay, with no timer, gave 1.6 s while 700,000 old ones drained (on two cores, not one).

## What is not built

- Floods on several applications at once get the long queue, so bystanders are admitted but wait in it.
- A faulty proposer may cut as it likes in its own term, and hand-offs pass no door.
- More keys buy more turns at the door. Only charges bound that.
