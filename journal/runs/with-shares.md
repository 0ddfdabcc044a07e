# One machine, with shares at the door

## The question

[The door's constants](../decisions/shares.md) had had no quiet run. Do the workloads pass with them?

**`rush.json` does, and `surge.json` does after a mend. `pool.json` and `starved.json` pass in some runs only.**

Each series had a fresh virtual machine of 32 cores (AMD EPYC), and its runs are in order. All used `--client shipped`, and none reported a violation.
`starved.json` had no other flag. The rest had `--validators 4 --cores 4`, but `pool.json` 6 cores. Times are p99s in ms, and CPU is in µs a transaction.

## At `0fd2a122`

The short queue was 0.1 s, and the long one still shrank under overload.

| Workload | Verdict | Figures | Yardstick |
|---|---|---|---|
| `steady.json --shorten 20`, the node of `be37683` | passed | 424; CPU 71.4. A machine's first run is always dearer. | 84 |
| `steady.json --shorten 20` | passed | 390; CPU 56.9 | 98 |
| `rush.json` | passed | bystanders 585, 580, 474 in `few`, `crowd`, `fat` | 78 |
| `surge.json` | **failed** | payments in `frenzy` 1,095, against 800; 394 refusals even in `warmup` | 89 |
| `pool.json` | **failed** | bundles 770; 7,923 refused | 87 |
| `starved.json` | **failed** | 23,000 a second settled, 666,000 refusals, 8% unanswered; CPU 61.3 | 89 |

## Finding the causes, at `6a247ca1`

Each door counted its refusals. An open door took its speed for ten times what it measured.

| Workload | Door | Verdict | Figures | Yardstick |
|---|---|---|---|---|
| `rush.json --only warmup,few,crowd` | short queue 0.15 s | passed | bystanders 580, 545 | 76 |
| `pool.json` | 0.15 s | **failed** | bundles 555; 2,342 refused, none of them for a share | 71 |
| `surge.json --only warmup,frenzy` | 0.15 s | **failed** | payments to the ledger 1,105, to `names` 690 | 76 |
| The same | open | passed | 680 and 680 | 74 |
| The same at `b0db027d` | none | passed | 685 and 680 | 85 |
| `rush.json --only warmup,crowd` | 0.2 s | passed | bystanders 615 | 73 |
| `starved.json` | open | **failed** | 5,900, and 5,700 in `waking`; all answered; CPU 49.7 | 81 |
| `starved.json` | 0.15 s | passed | 1,055, and 885 in `waking`; 275 refused for a share; CPU 42.5 | 72 |

Like validators on one machine measured speeds from 75,000 to 96,000 a second.

**The ledger was taken for the flood.** A bundle counted against the application that had been charged most. The ledger was that when the frenzy began, and each bundle kept it so.
Now a bundle counts against the application that most traffic touches. The short queue became 0.15 s, with which `warmup` had no refusal.

## With both changes

| Workload | Verdict | Figures | Yardstick |
|---|---|---|---|
| `rush.json` | passed | bystanders 640, 550, 505; the exchange's users 650, 525 | 76 |
| `surge.json` | passed | payments 408 in `busy` and 725 in `frenzy`; admitted bundles 1,075, at 21,800 a second | 75 |
| `pool.json` | passed | 560 | 81 |
| `pool.json`, `narrowAt` 2 | passed | 585 | 73 |
| `surge.json --only warmup,frenzy`, `narrowAt` 2 | passed | payments 685, admitted bundles 1,280 | 73 |
| `starved.json` | **failed** | 27,300 a second settled, 489,000 refusals, 1.8% unanswered; 17,400 in `waking`; CPU 51.4 | 75 |

**`pool.json` is probably refused by the bundles' gate,** which narrows once a height's worth waits. With `narrowAt` 2, one hiccup left 1.8 heights' worth waiting, and it drained unaided.
But 2 fails `TestWhatIsAdmittedInASurgeSettlesSoon`, so it was not kept.

**`starved.json` fails when a transaction costs about 50 µs,** as in each machine's first run of it. The door then seems to make it worse: with it open, all were answered within seconds.

## Later runs, at 248f972a

| `steady.json`, in turn | p99 | CPU |
|---|---|---|
| With charges | 390, 386, 386 | 53.3, 53.4, 53.8 |
| `--free` | 386, 390, 382 | 51.6, 55.4, 52.0 |
| be37683 | 378, 382, 392 | 60.1, 61.7, 59.9 |

- **`starved.json` failed twice more:** 5,500 and 1,020 in `starved`, then 17,000 and 1,730 in `waking`. Refusals seem to make a shortage of CPU worse. A longer queue at the door has not been tried.
- `peak.json --cores 6` had a late generator, with 675 in `peak`, 580 in `region`, 1,440 in `return`, 1,370 for bystanders of `spikes`, 1.9% of `step` unanswered, and 11,000 in `after`.
- `bank.json` (at most 500) and `price.json` (462) passed. So did `bad-day.json` and `scattered.json` with 7 validators at 10,000 a second, whose `withhold` had 950 and 1,145. Each ran once.
