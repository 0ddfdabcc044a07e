# A validator that flooded its own lane delayed other applications

**How it showed.** In [`rush-traitor.json`](../../runs/rush-again.md) one validator ignores the shares. Bystanders who entered there had a median of a second, and elsewhere of 0.4.

**Cause.** A proposer bounds what a cut takes of one lane, so the flood queues in that lane alone. But a lane is a hash chain, so whoever else entered there queued with it.

**Fix.** Once three heights have passed a lane's front by, and three quarters of it call one application, the other validators copy the remaining transactions to their own lanes. Each batch has one such validator, in turn. A copy is harmless, since a transaction runs once however often it is ordered.

**Test.** `TestAValidatorThatFloodsItsLaneDelaysNoOtherApplication`, in fake time, which was a known bug. The longest waits, in ms:

| | Bystanders at the flooder | Elsewhere | The flood settles |
|---|---|---|---|
| Before | 3,375 | 300 | 1,280 |
| After | 500 | 350 | 1,160 |

## Options

| Option | Verdict |
|---|---|
| Make the lane's credit know applications, or queue by application before batching | On paper. It would pass the test, but only because the test's flooder skips the door and keeps the rest of the code. A faulty validator would skip that too. |
| Have the others tell clients that they do not hold what is in such a lane | On paper. Each client would learn it separately, and only after a delay and a second trip. |
| **Have the others copy** | Chosen. It needs nothing of the flooder, or of clients. |

**A wrong first try.** The flood was found from every nth batch. The test's batches alternate between one payment and twenty of the flood, so the sample met only payments, and the validators copied the flood. Everybody then waited 1.8 s. Every batch is now sampled.

## A second round

`rush-traitor.json` still failed on a quiet machine, with bystanders' p99s of 935, 790 and 1,320 ms in `few`, `crowd` and `fat`, and the traders' 1,400 and 1,350. The same workload at a 25th of its rate, with a capacity to match, showed why on four cores:

| Cause | Change | At that rate, before and after |
|---|---|---|
| A flood was found by the number of its transactions, and `fat` has few. | It is found by weight. | The median at the traitor in `fat`: 800 ms, and then 432. A second run had 740 on a machine where the honest validators had 665. |
| The flood's clients have a timetable, and held each refusal against the honest node that made it. So the traitor got twice its share of everything. | A refusal that over a third make counts against none. | The traitor's transactions in `few`, beside 11,400 to 12,400 elsewhere: 26,000, and then 16,700 |
| The flooded application's other users were never copied. | They are, if a few payers make the flood. | Not measured alone |
| Copies were made only when a height was ordered. | They are also made every 50 ms. | Not measured alone |

A lane now counts as backed up once a cut has had a batch that came 150 ms after its front. A count of heights had to allow for those in flight, and so came late.

## What remains

- An honest gateway that sends over three quarters to one application looks the same while it has a backlog. Up to a quarter of its transactions are then ordered twice, which costs their bytes and signatures and no execution.
- Transactions with a reference are not copied, since more than 16 that overtake an account's earlier ones would make those stale. Keys have no such order.
- A validator can still admit a transaction and send it to nobody. Clients find that out by asking the others.
