# The bundles' gate: a hiccup is no surge

**The problem.** `pool.json --validators 4 --cores 6` [failed two runs of three](../runs/with-shares.md), with 0.1 to 0.4% refused.

We logged every gate at every height, on a crowded machine. A typical refusal began with one cut of 10,184 bundles, of which 5,770 ran. The next height took 3,958 and ran 7,123, and was full too.
Under a quarter of a height's worth was then left, and it was draining. But the scheduler runs light payers first, so the heaviest payers had over a height's worth of their own flows waiting, and their gates narrowed to a third.

## The options

| A gate narrows after two full heights if | Result |
|---|---|
| a height's worth of its flow waits | The failure above |
| two heights' worth do | `pool.json` passed once, and `TestWhatIsAdmittedInASurgeSettlesSoon` failed. |
| its own queue has grown at each | Not built. A heavy payer's grows while the whole drains. |
| **a height's worth waits, and all flows together have 0.6 of one beyond the most that any one of the last 16 heights left** | The model's surges and its hiccup pass. |

The last rule alone let a small flow grow beside a large one, so a flow that has been too long for 16 heights narrows anyway. The 0.6 and the 16 were first guesses, and no others were tried.
That is also the cost: a small flood beside a large flow is admitted for 16 heights longer.

On a machine so crowded that the workload failed, the new gate stayed open through 19 heights of which 16 were full, with up to 8,600 waiting. It narrowed at 15,000 and at 24,300.

## More room

A quicker build has fewer hiccups. `BenchmarkBuild -txs 4000 -stream pool` ran side by side on a very crowded machine, so compare only within a series. Each cell has the first series and the second, in µs a bundle.

| | The build | Confirming, within it | Applying | The node's CPU | The applications' |
|---|---|---|---|---|---|
| Before | 37.5, 67.9 | 6.5, 12.0 | 2.5, 4.7 | 26.3, 28.4 | 30.1, 30.8 |
| A bundle holds its payer, passes prefetch, and a draft searches for a key once | 31.1, 52.5 | 5.5, 9.3 | 1.2, 1.6 | 21.4, 22.3 | 27.1, 29.0 |
| Also: a transcript is decoded into slabs, and split beside its hashing (second series) | 51.4 | 7.1 | 2.0 | 21.1 | 28.7 |

## On a quiet machine

These had both the gate and the quicker build, with `--validators 4 --client shipped`. Times are p99s in ms.

| Workload | Each run | Yardstick |
|---|---|---|
| `pool.json --cores 6` | passed: 535, 500, 510 | 83, 71, 70 |
| `price.json --cores 6` | passed: 468 | 79 |
| `surge.json --cores 4` | passed: 595 in `frenzy`, at 23,200 bundles a second | 70 |

No gate narrowed in `pool.json`. Only 7, 4 and 2 of about 475 heights were full, and at most 1,716 bundles waited, so these runs do not show which of the two changes made it pass.

A second series, at `5850e844`, had a starved machine: its cores waited for the host for 285, 774 and 1,012 s a run, against about 1 s above.
`price.json` **failed** twice, and settled 89 and 67% of its bundles. `surge.json` **missed** four limits, with a late generator. [Both passed later](../runs/rush-again.md).

## Light bundles beside heavy ones

Without prices, a chain of sixteen legs from 80 keys has 38 of 50 bundles of two legs refused. [A gate for each weight](hiccups-gate-per-weight.patch) mends that, and passed every test of the scheduler.
We dropped it on finding that [an earlier trial](../bugs/execution/floods-from-fresh-keys.md) had shown it to be worse under a flood of every weight. `TestAFloodOfEveryWeightHasOneAllowance` now shows that, with 4,682 waiting.

At default prices that chain has none of a founder's refused, but 43 of a newcomer's 50, as `UNFUNDED`: it [uses up the public quota](charges.md#the-cheapest-attacks).
After the burst in `TestABurstOfCostlyBundlesFromFreshKeysMakesNoOtherExpire` nothing expires at default prices, but the slowest bundle waits for 126 heights, even a founder's.
