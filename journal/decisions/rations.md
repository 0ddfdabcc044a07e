# Rations: a flood of singles on one application

**This design lost, and singles take no turns yet.** It is in `64bd3d7`, whose `docs/design/scheduling.md` has its rules. It passed `rush.json`, and then [fell to one faulty validator](#why-it-lost).

Applications shared 45% of the capacity, and each door metered them by the batches that it received from all lanes. An application could go past that only if it grew in proportion with the rest. Light payers went first.

All runs are of 4 validators with 4 cores each and the shipped client, once each, on a machine of 32 cores that others were using. **Load** is its load average, ours included, and the yardstick was 53 to 56 µs.
Nothing was run on 100 validators. Figures for those are from the model in that commit: `go test ./internal/lane/ration -v -validators 100`.

## The problem

The lanes' credit is one queue for all applications. A flood on the exchange filled it, so everyone waited for seconds, and was refused as often as the flood.

| [`rush.json`](../../workloads/rush.json): p99 in ms | Limit | Before (`b7bf6f4`, phases of 12 to 14 s, load 45 to 81) | With rations (unchanged, load 17 to 20) |
|---|---|---|---|
| `few`: bystanders; the exchange's users | 800; 1,000 | 6,800; 6,550 | 630; 635 |
| `crowd`: bystanders | 800 | 10,650 | 610 |
| `fat`: bystanders; the exchange's users | 800; 1,000 | 2,420; 2,560 | 446; 444 |
| A height in `few` and `crowd` | | 737, 560 | 133, 136 |
| Settled a second in those, of which 22,500 are the bystanders' | | 66,000, 61,000 | 47,400, 47,200 |

The first column's verdict was "not run", since the generator fell behind. The price of the pace is the last row: a flood gets less done than it did.

**The margin is thin where a flood begins.** Three runs of earlier versions passed too, with 488 to 760 ms for the bystanders of `few` and `crowd`. But the run before this one, of the same code and beside other tests, had 1,060 and 2,440 ms.
Both misses lay in the first seconds of their phases, and its verdict was "not run", since the generator was late in `crowd`. With `few` cut to 14 s, the first version had 940 ms.

## What a door goes by

| Option | Why it lost, or won |
|---|---|
| Decided megablocks and a lot, as for bundles | It would have been one mechanism, and was only worked out on paper. It acts after three heights, when 50,000 more are in the lanes, and a p99 over 30 s can spare 0.3 s. And nothing in a manifest says that singles lacked time. |
| What arrives at this validator | On paper. It acts at once, but clients are uneven, and forgeries would count. |
| Credit for each application | On paper. It follows the machines' speed, but a stall looks like a flood. |
| **The rate of all lanes, and a part of the allowance for each door** | Chosen. Every validator receives every batch a tenth of a second after it was admitted. No proposer has a say, and a door's own part cannot be taken from it. |

So there were two doors. What a bundle costs shows only when it has run, and what a single costs every validator shows in its bytes.

## Who is rationed

| Option | `overload.json`'s flood, settled a second | Floods on three small applications |
|---|---|---|
| No rations | 111,000 (load 34) | |
| Equal shares of the budget | **56,800** (load 27) | |
| Also as much as all smaller ones together | 112,800 (load 34) | **Hardly refused: 81,600 a second, and bystanders' p99 3,680 ms** (load 22) |
| The same within twice the usual part, and a third of the budget at least | 117,000 (load 25) | 69,900 a second, 830 ms (load 25) |
| **The same within 1.5 times the growth of those that are not flooded** | 109,500 (load 41) | 52,800 a second, 925 ms (load 33) |

By their sizes alone, a busy day of Tidewater's mix cannot be told from floods on its largest applications. Only the past tells them apart. In the model, floods on the exchange, lending and names left 80,000 a second
in the lanes when growth was measured against all traffic, and 50,000 when it was measured against the applications that are not flooded.

## What did not change

| | Before | With rations |
|---|---|---|
| `steady.json` at 75,000 a second for 15 s, default capacity: p99 | 505 ms (load 31) | 545 ms (load 46), and nothing refused |
| `surge.json`, shortened: payments' p99 in `frenzy`, and bundles a second | 620 ms, 19,900 (load 26) | 595 ms, 20,500 (load 28, with the third option above) |
| p99 of the 18 s after 10 s without a quorum | 3,520 and 3,600 ms (load 20) | 4,300, 3,540 and 3,560 ms (load 12 to 21), and nothing rationed |

## Other floods

Each is 90,000 a second for 15 s beside `rush.json`'s honest traffic, but for the last. The load was 30 to 37.

| Flood | p99 of a bystander, `names` | Honest users of what is flooded |
|---|---|---|
| A crowd on the exchange and lending | 535 ms | Refused with the crowd: 9 s |
| 100 senders on the ledger | 446 ms | Its busiest users send as much as each of those, and wait for seconds |
| A crowd on three small applications | 925 ms | 1.4 s for all retail traffic |
| 1,800 singles and bundles of 60 KB a second from fresh keys, on the exchange | 585 ms | 9 s, probably for the busiest trader alone |

With 100 doors in the model, the lanes carry 43,500 to 45,200 a second under each flood on one application. Its first second brings 8,000 to 40,000 more, and 68,000 more (17 MB) if its transactions are large.
Those then come in waves, since every door has room for one at the same moment.

## Why it lost

A door believed what other lanes seemed to carry. That gave one faulty validator a way to have honest transactions refused, which it does not have without rations.
The real runs had 30,000 tx/s on the three honest validators of four. `hostile_test.go` in that commit has the attacks on the model.

| Attack | With rations | Without |
|---|---|---|
| A lane sends 31,000 forged transactions a second for three applications, so that the ledger seems out of proportion | 180,846 refusals in 25 s, and a p99 of 5,750 ms | None, and 650 ms at a load of 53. A first run at a load of 200 had no verdict. |
| A lane repeats one single of a payer, who then seems heavy | The bundles' p99 was 25,400 ms. In the model, all of that payer's were refused. | 1,470 ms |
| A stranger shifts what counts as usual for a minute, and then floods three applications | In the model, 18% of the ledger's payments were refused. | |
| No attack: the exchange has four times its usual rate, 52,500 tx/s in all | In the model, a quarter of it was refused. | |

The next design should count only what is verified and ordered for the first time. That raises the price of the first attack only to signing, so it must also never ration an application that is below its own usual rate.
Once sending costs credit, junk in a lane can be told by its lack of funds, so this may be easier after fees than before them.

## Wrong guesses

**We took the rate of all lanes for a fact, since no proposer has a say in it.** Every lane's owner has one.

**We let the door decide once, before the signature check.** Many streams would each have been given the same room. Taking the room at once would have let forgeries hold it. A narrowed door now decides again afterwards.
An open one does not, or a single large submission would be refused on account of its own first part.

**We forgave an excess beyond 0.4 s of the budget,** so that doors would open soon. One large transaction at each of 100 doors is twice that, and the lanes carried 70,000 a second.

**We kept a mean of the payers' usage that did not fade with it.** After each pause in a flood of large transactions its senders looked light, and over half of the honest users were refused.

**We counted a faulty lane's batch in full if the lane had any rate left.** One batch of 10 MB then narrowed every door.

**We refused a busy payer's bundles as soon as its application was over.** The burst after a stall is over for one tick, which probably explains the 2 and 4 refusals in two of five such runs. It must now be over after a tick.

**A floor of a third of the budget for every application** seemed needed to protect the ledger. Once growth counted, no test failed without it, and it let floods on many applications add up.
