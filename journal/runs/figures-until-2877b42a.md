# The published figures until 2877b42a

These tables stood in `docs/performance.md` until newer runs replaced them, or until their builds were too old to speak for the product. Times are in ms.

## 100 validators

Each validator has its twelve applications on a virtual machine, in 4 regions 80 ms apart.

The newest figures are from [single runs of `onset.json`](heights-in-flight-on-100-machines.md#the-third-answer) on `95a8702c`, with eight cores a validator and a yardstick of 82 µs. The median machine lost a tenth of its time to other tenants, and the worst over half.
Every request was answered and no answer was wrong, but in both runs one of eight generators was starved, so they have no verdict. The release `ee4f8228` [ran on other, quieter machines](where-the-time-goes.md).

| `onset.json`: p50, p99 | Limit | Heights from 50 ms | Heights from 125 ms | `ee4f8228` |
|---|---|---|---|---|
| `calm`: 30,000 tx/s | 350 | 272, 390 | 324, 565 | 330, 494 |
| `paused`: a third is paused | 800 | 765, 2,680 | 605, 1,340 | 550, 1,065 |
| `waking`: it returns | 800 | 272, 1,780 | 338, 800 | |
| `withhold`: a third withholds | 800 | 635, 2,640 | | 590, 1,580 |
| `busy`: calm, at 100,000 tx/s | 450 | 368, 595 | | 468, 685 |
| `killed`: a quarter is killed, at that rate | 800 | 760, 1,500 | | |
| `return`: it returns | 800 | 590, 3,080 | | |

A new network now moves from 50 to 125 ms [by itself while any validator struggles](../../docs/design/rounds.md#the-pace-of-heights), as some always did on these machines. That rule has not run on them.
On slower hosts, the pause has taken the p99 of `ee4f8228` to 9.4 s, since the quorum needed a validator that was starved and behind.

`quarter-million.json` [collapsed](quarter-million.md) on `6fe4d6a9`: of 250,000 tx/s it settled 208,000, and the typical wait grew to 5 s.

The next two tables cover more faults, on builds before `ee4f8228`. At any time a few machines lost a quarter to two thirds of their cores to other tenants.
Each column of p99s is one run with `--client shipped`, made [with these commands](../../docs/run/trial.md#on-many-machines). The yardsticks were 60 to 63 µs. The bad day on eight cores ran `b70e1037`, and the others [earlier builds](eight-cores.md).

| `bad-day.json`, 30,000 tx/s | Limit | p99, four cores | p99, eight cores |
|---|---|---|---|
| `warmup`: calm | | 885 | 478 |
| `shared`: an application is slow everywhere; its bystanders | 700 | 1,085 | 580 |
| `local`: single copies of applications are slow | 800 | 790 | 620 |
| `paused`: a third is paused | 800 | 1,460 | 1,910 |
| `waking`: it returns | 800 | 1,710 | 715 |
| `power`: a third loses power | 800 | 1,170 | 815 |
| `rebooting`: it returns | 800 | 1,640 | 860 |
| `slow_links` | 1,000 | 1,710 | 1,165 |
| `together`: several faults at once | 1,000 | 900 | 770 |
| `backlog`: from 8 s after a halt of 10 s | 800 | 3,680 | 450 |
| `equivocate` | 1,500 | 710 | 525 |
| `withhold` | 1,500 | 1,570 | 1,520 |
| `inject` | 1,500 | 865 | 555 |
| `lie` | 1,500 | 850 | 575 |

| `peak.json`, 100,000 tx/s, eight cores | Limit | p50 | p99 |
|---|---|---|---|
| `peak` | 600 | 416 | 620 |
| `region`: a quarter is killed | 2,000 | 462 | 780 |
| `return` | 1,000 | 424 | 685 |
| `spikes`: bystanders | 1,000 | | 765 |
| `step`: 150,000 tx/s | 1,000 | 525 | 830 |
| `after`: from 5 s after the step | 600 | | 605 |

All three runs miss limits, though every request was answered. With a third away, a quorum needs every other machine, so [the most starved one sets the pace](hundred-machines.md).

## Four validators

These share one quiet virtual machine of 32 AMD EPYC cores without AVX-512 IFMA (yardstick 65 to 86), in regions 80 ms apart. Each build ran in turn with the release `ee4f8228`, to which one consensus fix was added.
The first two commands offer 30,000 tx/s, and the third has seven validators. [The journal](format-4-against-ee4f8228.md) has the seeds and every phase.

```sh
go run ./cmd/trial run workloads/steady.json --shorten 20 --validators 4 --cores 4 --client shipped
go run ./cmd/trial run workloads/trailing.json
go run ./cmd/trial run workloads/onset.json --validators 7 --cores 3 --rate 8000 --only warmup,edge2,withhold
```

| `steady`, each run | `2877b42a` | The release |
|---|---|---|
| p50 | 223, 221, 216 | 290, 288, 286 |
| p99 | **270, 264, 256** | 380, 372, 368 |
| CPU, µs a transaction | 59, 55, 52 | 52, 48, 45 |

Heights come 2.6 times as often as the release's, which costs a seventh more CPU at this rate.

| Each run's figure | Limit | `adcc67cb` | The release |
|---|---|---|---|
| `trailing`: p99 while one validator has a single core | 600 | 460, 466, 535 | 570, 515, 494 |
| Just before another is paused | 1,200 | 685, 805, 800 | 1,380, 1,780, 1,270 |
| While the quorum needs the starved one | 800 | 740, 700, 585 | 805, 845, 765 |
| Its verdicts | | all passed | all failed |
| `onset`: p99 while two of seven withhold | 800 | 494, 805 | 985, 1,000 |
| Its verdicts | | passed, **failed** | both failed |

That table is from before heights were in flight. With heights from 50 ms, `trailing` has passed one run of two on a quiet machine, and `starved` two of three. With `--rate 45000`, one run had a p99 of 1.7 s. On slower or shared hosts they fail, with p99s of up to 35 s. [The journal](starved-voters.md) has every run.

The next figures are of builds with heights from 50 ms, on the same kind of machine, with `ceiling.json` in phases of 4 or 5 s. [The journal](busy-days-and-overload.md) has every phase and its commit.

| | Offered tx/s | Settled tx/s | p99, ms | CPU, µs each |
|---|---|---|---|---|
| Four validators of six cores, three runs; the CPU of those without clients | 80,000 | all | 398, 422, 404 | 29, 30, 30 |
| The release, in turn with them | 80,000 | all | 590, 520, 540 | 37, 29, 30 |
| Four validators of six cores, all with clients | 140,000 | all | 470, 464, 460 | 29, 30, 30 |
| The release | 140,000 | all | 730, 605, 630 | 35, 34, 35 |
| Four validators of six cores, near their limit | 180,000 | 141,000, 149,000, 168,000 | 1,610, 1,130, 665 | 34, 31, 28 |
| The release, near its limit | 160,000 | 121,000, 146,000, 151,000 | 3,840, 1,050, 940 | 43, 36, 34 |
| Four validators of three cores at their highest rate, one run | 105,000 | 99,000 | 870 | 27 |
| The same at twice that, for 15 s | 220,000 | 98,000 | over half is refused | 29 |
| One client and one stream, through one validator of eleven cores, without delay, one run | 200,000 | 194,000 | 219 | 30 |

A phase in which the load rises settles less than it is offered, since more is in flight at its end. `banks`, `rush`, `rush-traitor` and `surge` have each passed there at full length, on four validators of four cores, and `retail` once on six. None has passed three times in a row, and `rush` and `rush-traitor` have missed their limits on a shared machine.

**The rest of this section is of builds before `ee4f8228`, and has not been measured since.**
Each verdict below is of one run with `--client shipped`, on [one 32-core virtual machine](every-workload-again.md) at `62a3eed2` (yardstick 64 to 94). Those after a † ran `c0da1efb`, which lacks two later mends to changes of keys.
Many ran side by side at a reduced rate, most of those with their data in memory.

| Flags | Workload | Verdict |
|---|---|---|
| none | `changes` | passed: untouched applications' p99 rose 3%, and the longest gap was 255 |
| | `smoke`, `short/*`; † `clocks`, `disks`, `followers`, and the eight of `audit/` with 7 validators | passed |
| `--validators 4 --cores 4` | `rush`, `surge`, `overload`, `steps60 --shorten 20`, `steps75` | passed |
| | `steps --shorten 10` | passed, but its last, advisory step took 10,100 |
| `--cores 4 --capacity 160000` | `ceiling` | passed: for 6 s each, p99 520 at 100,000 tx/s and 3,480 at 120,000 |
| `--validators 4 --cores 6 --shorten 20` | `pool`, `price` | passed: p99 505 and 426, at 30,000 and 20,000 bundles a second |
| `--validators 4 --cores 5 --rate 50000` | † `peak` | passed |
| `--validators 4 --cores 0 --rate 10000` | † `byzantine`, `crashes`, `disagreement`, `past`, `return`; shortened, `absence`, `hot`, `large`, `replay`, `spikes` | passed |
| | † `bank` | **failed**: p99 3,860, against 2,000, on a disk shared with two other runs |
| `--validators 7 --rate 5000` | † `bad-day`, `scattered` | passed |
| `--rate 10000 --shorten 40 --retention 2GiB` | `paged` | **failed**: a restart took 15 s, against 10, and the wiped validator was not back by the end |
| `--rate 1000` | `overlap-quorum` | passed |
| | `overlap` | **failed**: bystanders' p99 10,150, against 1,500 |
| `--validators 10 --rate 1000` | `audit/outside31`, with only its split staged; † `audit/returns`, `power31`, `traitors31` | passed |
| | `audit/rehearsal` | **no verdict**: its forger did nothing |

**The margins are thin.** [On earlier builds](rush-again.md), `surge` failed one run of four, and `changes`, `rush`, `pool` and `price` failed on busy hosts.

Beside `steady.json`, `megablock index` on a local PostgreSQL stayed within 2 heights of the chain. One Node.js process [sent and verified](../../clients/typescript/test/benchmark.sh) 3,000 a second at a p99 under 200 ms.

## Large states and reads

The following ran on [one 32-core machine with one disk](large-states.md) (yardstick 69 to 81), on builds before `ee4f8228`, and have not been repeated since.

| Run | Result |
|---|---|
| `nation.json --shorten 120`: 100 million accounts, one validator | passed: p99 196, in 7.96 GiB of 8 |
| `paged.json --shorten 260 --retention 2GiB`: 30 million accounts | **failed**: p99 404 to 472 for 160 s, then up to a minute as the disk neared its limits, and filled |
| [Uniform keys](../decisions/pages.md#cold-pages-are-requested-together): 10 million, one validator, 25,000 tx/s for 30 s | p99 227 |
| `past.json`: proofs ten minutes old | **missed**: their p99 is 20, but transactions' rose from 372 to 410 |
| A page of history, in the index of 100 million transactions | p99 12 to 15 cached; p50 19 and p99 43 cold |

## EVM instances

`evm/measure speed` and `evm/measure isolation` gave these in three runs in turn on an AMD EPYC of 32 cores, with 50 ms blocks. The transfers are of OpenZeppelin's ERC-20, each signed by an Ethereum key, to 20,000 skewed holders.

| On eight cores | Transfers a second |
|---|---|
| One validator with one instance, which is sent envelopes | 28,100; 29,600; 24,500 |
| One validator and its gateway, which is sent JSON-RPC | 13,800; 17,500; 13,600 |
| `geth --dev` 1.17.10, with cgo and a block each second, which is sent the same | 5,400; 6,100; 6,100 |
| The same, with blocks on demand, in one run | 7,100 |

Next, four validators share 28 cores with no delay between them. One instance gets 100 transactions a second, and 16 payers burn all the gas that they can buy in another.
The host took cores away during the second run, which is in parentheses.

| The other instance | p50, ms | p99, ms |
|---|---|---|
| is calm | 35; (42); 34 | 60; (236); 60 |
| is paused, in one run | 35 | 60 |
| is flooded with singles | 38; (45); 37 | 65; (81); 64 |
| is flooded with bundles | 62; (69); 61 | 98; (132); 96 |
| is flooded with both, in one run | 45 | 256 |

The last two rows miss our goal of a p99 within a fifth of the calm one. [The journal](../decisions/evm.md#isolation) says why.
