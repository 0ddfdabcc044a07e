# The workloads' verdicts, and three versions in turn

## The question

Which public workloads pass on one machine, and how does this version compare with the first and with the release?

**No run reported a violation. `rush-traitor`, `starved`, `overlap`, `scattered` and `changes` failed, as did `audit/outside31`, which one machine cannot stage. Seventeen workloads have only void runs.** `bad-day` and `peak` were no part of these series.

Each series had a fresh virtual machine of 32 cores (AMD EPYC) and one disk. Times are p99s in ms, CPU is in µs a transaction, and the client is `shipped`.
The first series ran `bf51deb8`, and the second `b70e1037`. Their Go programs differ in one statement, on reconnecting to an application.

*Cores* are those that `taskset` gave a run, its generator included. Other runs used the rest meanwhile. An *m* marks `--scratch` in memory, where a sync costs nothing.

## Three versions in turn

`steady.json --validators 4 --cores 4 --shorten 20`, which measures 20 s of the file's 300, alone on the machine. The three ran in this order three times, and all nine passed. Together they waited 5 s for the host.

| Version | Driven by | p50 | p99 | CPU | Yardstick | Memory, MiB |
|---|---|---|---|---|---|---|
| `09f6d9e` | its own `trial` | 1,030, 980, 970 | 1,610, 1,520, 1,510 | 58.8, 55.5, 55.7 | 73, 75, 69 | 2,737, 2,758, 2,773 |
| `be37683` | today's, `--free` | 306, 310, 308 | 390, 394, 392 | 54.5, 56.5, 55.1 | 65, 71, 66 | 2,996, 3,012, 3,014 |
| `bf51deb8` | today's | 288, 286, 288 | 370, 368, 370 | 47.2, 44.5, 46.3 | 67, 70, 68 | 2,957, 2,968, 2,957 |

Today's `trial` cannot drive `09f6d9e`, which refuses its configuration. That version has one-second blocks and only the even client.
Against `be37683` the p99 is 6% lower and the CPU 16%, with charges on. That is far from the goal of four tenths, and the same timing at `cb252faa`, below, had p99s that overlapped.

## At bf51deb8

| Workload and flags | Cores | Verdict | Figures | Yardstick |
|---|---|---|---|---|
| `rush --validators 4 --cores 4` | 32 | passed | Bystanders at most 615, traders 715 | 74 |
| `rush-traitor`, the same | 32 | **failed** | Bystanders **1,580, 915, 1,330** against 800; traders **1,690, 1,320** against 1,000 | 77 |
| `surge`, the same | 32 | passed | In `frenzy`, payments 585 and bundles 670 | 76 |
| `pool --validators 4 --cores 6` | 32 | passed | 510 | 83 |
| `price`, the same | 32 | passed | 438 | 71 |
| `starved` | 32 | **failed** | 1,380 in `starved`, but **1,540** in its worst 10 s, against 1,500 | 86 |
| `ceiling --cores 4 --capacity 160000` | 32 | passed; its steps are advisory | 740 at 100,000 a second, **10,550** at 110,000, **8,100** at 120,000. At `cb252faa` it had carried 110,000. | 86 |
| `nation --shorten 120` | 11 | passed | 196, at CPU 97, in 7.96 GiB of 8 | 74 |
| `followers` | 16 m | passed | 775 in `return`, 432 calm | 91 |
| `clocks` | 10 m | passed | At most 535 | 88 |
| `audit/flicker` | 10 m | passed | Longest gap 8,201 | 79 |
| `smoke`, the seven of `short/` | 5 m; `liars` 10 | passed | | 70 to 89 |
| `audit/outside31 --validators 10` | 16 m | **failed**, by our mistake | The file stages no faults: someone must cut real machines' power and links. Nobody did, so `split` had receipts. All else held. | 77 |
| `paged --shorten 60 --retention 2GiB` | 22 | void: a late generator | It was behind at once, with **9%** of `measure` unanswered, and 6.05 GiB against 6. Neither the killed nor the wiped validator rejoined. | 80 |
| `byzantine`, `crashes` | 16 | void | Our deadline interrupted both after 36 s. | |

## At b70e1037

To fit the time left, up to five ran at once, and many at a third of their rate. *Thinned* is `--validators 4 --cores 0 --rate 10000`. Only the three void runs above were run again.

Then **the host took up to 41% of the cores' time**. We had left no slack for that, nor time for another try. *Stolen* is that share in a run's worst phase. The yardstick was 86 to 101, and 71 to 79 in the first four rows.

| Workload and flags | Cores | Stolen | Verdict | Figures |
|---|---|---|---|---|
| `return --validators 4 --cores 3` | 16 | 0 | passed | The slowest rejoin 10.5 s, against 11 |
| `hot`, the same, `--shorten 15` | 16 m | 0 | passed | At most 392 |
| `spikes --shorten 20`, thinned | 8 m | 0 | passed | Bystanders at most 530, the exposed 5,900 |
| `large --shorten 30`, thinned | 8 | 0 | passed | 388; rejoined in 4 s |
| `audit/bundles` | 7 m | 0 | passed | |
| `audit/traitors31 --validators 10 --rate 2000` | 10 m | 7% | passed | |
| `bank` | 21 | 22% | passed | 1,170 calm, where `cb252faa` on a quiet host had 382 |
| `disks` | 10 | 11% | passed | 975, against 1,000 |
| `steps --shorten 10`, `steps60`, `steps75`, each `--validators 4 --cores 4` | 22 | 6 to 11% | passed, which says little | Every step from 60,000 a second **missed** its advisory limit, most with a late generator. |
| `overlap-quorum --rate 5000` | 22 m | 15% | passed, by a report written as our time limit struck | Bystanders 1,210 |
| `overlap --rate 5000` | 22 m | 6% | **failed** | Bystanders **3,740** in `rising` and **10,000** in `overlap`, against 1,500 |
| `scattered --validators 7 --rate 5000` | 11 m | 25% | **failed** | **1,030** in `return`, against 800 |
| `changes` | 32 | 14% | **failed** | Untouched applications' p99 rose **1.69** times, against 1.1 |

The rest were void, with a late generator unless the row says otherwise. A void run may not have checked every answer.

| Workload and flags | Cores | Stolen | Also |
|---|---|---|---|
| Thinned: `absence --shorten 60`, `crashes` | 6 | 35 to 36% | Up to 45% and 27% of a phase unanswered |
| Thinned: `byzantine`, `disagreement`, `past`, `replay --shorten 30 --no-snapshots` | 6 m | 27 to 38% | All missed p99s. `byzantine` and `past` left requests unanswered. |
| Thinned: `paged --accounts 15000000 --shorten 90 --retention 2GiB` | 7 | 41% | Requests unanswered, and neither validator rejoined |
| `overload --validators 4 --cores 4` | 22 | 11% | 2.6% of `flood` was silent |
| `audit/divergence`, `links`, `power`, `shipped`, `traitors` | 7 m | 33 to 37% | No limit missed |
| `audit/returns`, `power31`, each `--validators 10 --rate 2000` | 10 m | 6 to 10% | No limit missed |
| `audit/rehearsal`, the same | 10 m | 11% | Void because its forger did nothing |
| `audit/rivals` | 7 m | | Void because our time limit interrupted it |

## Finding the settings, at 660c6f22

These runs were to learn what gives a valid run. All were valid, and none had a violation. Several had a higher rate than the later ones.

| Workload and flags | Cores | Verdict | Figures |
|---|---|---|---|
| `byzantine --validators 4 --cores 3` | 16 m | passed | 1,310 in `withhold`, and at most 486 elsewhere |
| `hot`, the same | 16 m | passed | At most 404 |
| `spikes`, the same, `--shorten 30` | 16 | passed | Bystanders at most 585, the exposed 6,500 |
| `replay --cores 3 --shorten 60 --no-snapshots` | 16 | passed | Rejoined in 19.5 s |
| `audit/power31`, `traitors31`, `--validators 10 --rate 5000` | 16 m | passed | |
| `clocks`, `short/liars`, `power`, `byzantine` | 5 to 10 m | passed | |
| `overlap --rate 5000` | 32 m | **failed** | Bystanders **12,200** in `overlap`, against 1,500 |
| `paged --accounts 15000000 --shorten 90 --retention 2GiB` | 22 | **failed** | 890 in `measure`. **The killed validator had not rejoined after 30 s**, against 10, nor the wiped one in the 90 s left to it. |

## The earlier series, at cb252faa

**No run at that commit reported a violation. `starved.json` failed, and `peak.json` missed limits. Ten fault workloads were run so crowded that they have no verdict, and others were not run.**

Two fresh virtual machines of 32 cores (AMD EPYC) were used, the second from `rush.json` on. Each workload but `steady.json` ran once. Times are p99s in ms, and CPU is in µs a transaction.

### The three versions

`steady.json --validators 4 --cores 4 --shorten 20`, which measures 20 s of the file's 300. The order was `09f6d9e`, `be37683`, `cb252faa`, three times, and all nine passed. No run waited a second for the host.

| Version | Driven by | p50 | p99 | CPU | Yardstick | Memory, MiB |
|---|---|---|---|---|---|---|
| `09f6d9e` | its own `trial` | 995, 1,000, 1,000 | 1,560, 1,540, 1,540 | 58.6, 59.0, 59.1 | 81, 70, 80 | 2,775, 2,730, 2,732 |
| `be37683` | today's, `--free --client shipped` | 312, 308, 308 | 402, 394, 396 | 58.9, 57.2, 58.4 | 80, 72, 90 | 3,011, 2,995, 3,022 |
| `cb252faa` | today's, `--client shipped` | 302, 292, 286 | 422, 384, 368 | 56.5, 52.3, 45.2 | 70, 81, 69 | 2,977, 2,997, 2,981 |
| `cb252faa`, the machine's first run | today's, `--client even` | 370 | 500 | 61.2 | 89 | 2,966 |

The last row is the like of `09f6d9e`'s.
**Against `be37683` these runs show no gain in p99:** the ranges overlap. The median CPU is a tenth lower, with charges on, which is far from the goal of four tenths.

### One at a time

These ran in order and at full length, with `--client shipped`. The flags replace the file's 100 validators, and `--rate 10000` its 30,000. *Waited* is the seconds that the cores waited for the host.

| Workload and flags | Verdict | Figures | Yardstick | Waited |
|---|---|---|---|---|
| `changes` | passed | 175 before, then 177 to 193. Untouched applications 1.05 times; longest gap 167; the slowest rejoin 10.5 s | 70 | 2 |
| `bank` | passed | 382 calm, 454 with one down, 464 with one cut off | 69 | 2 |
| `rush --validators 4 --cores 4` | passed | Bystanders 705, 550, 500; traders 755, 605. In all, 54,200 and 55,100 a second settled in `few` and `crowd`. | 79 | 4 |
| `surge`, the same | passed | In `frenzy`, payments 655, and bundles 1,225 at 25,900 a second | 74 | 10 |
| `pool --validators 4 --cores 6` | passed | 540, at 30,000 bundles a second | 78 | 23 |
| `price`, the same | passed | 474, at 20,000 | 70 | 1 |
| `starved` | **failed** | **2,880** in `starved` and **2,840** in `waking`, against 1,500. All were answered. Even `warmup` had 1,870. | 86 | 29 |
| `peak --validators 4 --cores 6` | **not run**: a late generator in `step` and `after` | 472 in `peak` (CPU 35.6), 545 in `region`, 965 in `return`. **6,350** for bystanders of `spikes`, against 1,000, while the generator kept up. **3.3%** of `step` and **1.9%** of `after` unanswered; 6,557 MiB | 86 | 141 |
| `return --validators 4 --cores 4` | passed | At most 474; the slowest rejoin 8.5 s | 65 | 1 |
| `overload`, the same | passed | 458 in `gateway`; 98,900 a second settled in `flood` | 69 | 1 |
| `followers` | passed | At most 462 | 79 | 3 |
| `bad-day --validators 7 --cores 3 --rate 10000` | passed | 890 in `withhold`, 3,160 for the exposed of `shared`, and at most 510 under any other limit | 68 | 7 |
| `scattered`, the same | passed | 1,115 in `withhold`, and at most 448 elsewhere | 74 | 6 |
| `ceiling --cores 4 --capacity 160000`, last of all | passed; its steps are advisory | 446, 466, 565, 590, 760 and 3,520 from 70,000 to 120,000 a second, for 6 s each | 78 | 1 |

### Ten at a time: a mistake

To save time, the workloads with low rates ran ten at once, with `--client shipped` and `--scratch` in memory. Each had taken two cores on a faster machine. Here the load passed 700, and the host took a tenth of the time.

| Workload | Verdict | Limits missed |
|---|---|---|
| `smoke`, and the seven in `short/` | passed | |
| `audit/traitors`, `bundles`, `power`, `rivals` | not run: a late generator | |
| `audit/shipped`, `divergence`, `links` | the same | `rejoin_s`: 19.5 against 18, never against 30, 29.5 against 28 |
| `clocks`, `disks` | the same | Most p99s, by up to a minute, even in `calm`; `rejoin_s` in `disks` |
| `audit/flicker` | the same, among ten reasons | Gaps of 24 s, and **nothing settled in `after`**. The logs were not kept. It looks like the halt below, so its final audit probably did not finish. |

They need runs of their own. Six then had one each, on the same product, with `--client shipped`, on disk and with a yardstick of 71 to 83.
All passed: `clocks`, `disks`, `audit/flicker`, `audit/divergence`, `audit/links` and `audit/shipped`. Each used 5 to 10 cores.

### Not run at this commit

`absence`, `byzantine`, `crashes`, `disagreement`, `hot`, `large`, `overlap`, `overlap-quorum`, `replay`, `rush-traitor`, `spikes`, `steps`, `steps60`, `steps75`, and in `audit/`, `outside31`, `power31`, `traitors31`, `rehearsal` and `returns`.
There was no time. `paged`, `past` and `nation` were no part of this series.

### Earlier, on a crowded machine

These ran at `98bac95d` with `--client shipped`, mostly at a load of 250 to 1,000 on 32 cores, to look for wrong answers. They found none, and their times say little.
*Thinned* is `--rate 1000 --accounts 100000`.

The first three shared a saturated disk, on which one validator's syncs averaged 0.7 to 2 s at worst. All later ones had `--scratch` in memory, those three again among them.

| Workload | Verdict |
|---|---|
| On the disk: `changes --rate 500 --cores 0 --accounts 20000` | **failed** rule 8: the first motion was five heights short when its phase ended. Gaps were up to 2,090, and some validators could not be audited. |
| On the disk: `audit/bundles` | **failed**: a height took 8 to 20 s and about three rounds, and 95% of `after` was unanswered. |
| On the disk: `audit/power` | not run: a late generator, and 28 heights in 180 s |
| `changes`, as above | **failed**: its p99 rose 1.92 times, against 1.1. |
| `audit/bundles`, `power`, `traitors` | passed |
| `audit/returns`, `rehearsal`, and `power31`, `traitors31` with 10 validators; all `--rate 1000` | passed |
| Thinned, 4 validators: `bank --cores 0`, `disagreement`, `absence --shorten 60`, `spikes --shorten 30` | passed |
| `smoke`, `short/traffic` | passed |
| `clocks`, `disks` | **failed** one limit each: 1,225 and 1,045, against 1,000 |
| Thinned, 7 validators: `overlap` | **failed**: bystanders 2,780 and 2,640, against 1,500 |
| `audit/rivals`, `divergence`, `links`; thinned, `byzantine` with 7, `return` with 4, and `replay --shorten 30 --no-snapshots` | not run: a late generator. All but `divergence` and `replay` also missed limits on time. |
| `audit/shipped` | not run: the final audit of some validators timed out. |
| `audit/flicker` | not run: a late generator, and no validator could be audited. **The chain halted:** it was so slow that six of seven were wiped within two heights, after which [operators must act](../../docs/run/operations.md). |
