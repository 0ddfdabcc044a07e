# The workloads at cb252faa, and three versions in turn

## The question

Which public workloads pass on one machine at `cb252faa`, and how does it compare with the first version and the release?

**No run at that commit reported a violation. `starved.json` failed, and `peak.json` missed limits. Ten fault workloads were run so crowded that they have no verdict, and others were not run.**

Two fresh virtual machines of 32 cores (AMD EPYC) were used, the second from `rush.json` on. Each workload but `steady.json` ran once. Times are p99s in ms, and CPU is in µs a transaction.

## Three versions in turn

`steady.json --validators 4 --cores 4 --shorten 20`, which measures 20 s of the file's 300. The order was `09f6d9e`, `be37683`, `cb252faa`, three times, and all nine passed. No run waited a second for the host.

| Version | Driven by | p50 | p99 | CPU | Yardstick | Memory, MiB |
|---|---|---|---|---|---|---|
| `09f6d9e` | its own `trial` | 995, 1,000, 1,000 | 1,560, 1,540, 1,540 | 58.6, 59.0, 59.1 | 81, 70, 80 | 2,775, 2,730, 2,732 |
| `be37683` | today's, `--free --client shipped` | 312, 308, 308 | 402, 394, 396 | 58.9, 57.2, 58.4 | 80, 72, 90 | 3,011, 2,995, 3,022 |
| `cb252faa` | today's, `--client shipped` | 302, 292, 286 | 422, 384, 368 | 56.5, 52.3, 45.2 | 70, 81, 69 | 2,977, 2,997, 2,981 |
| `cb252faa`, the machine's first run | today's, `--client even` | 370 | 500 | 61.2 | 89 | 2,966 |

Today's `trial` cannot drive `09f6d9e`, which refuses its configuration. That version has one-second blocks and only the even client, so the last row is its like.
**Against `be37683` these runs show no gain in p99:** the ranges overlap. The median CPU is a tenth lower, with charges on, which is far from the goal of four tenths.

## One at a time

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

## Ten at a time: a mistake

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

## Not run at this commit

`absence`, `byzantine`, `crashes`, `disagreement`, `hot`, `large`, `overlap`, `overlap-quorum`, `replay`, `rush-traitor`, `spikes`, `steps`, `steps60`, `steps75`, and in `audit/`, `outside31`, `power31`, `traitors31`, `rehearsal` and `returns`.
There was no time. `paged`, `past` and `nation` were no part of this series.

## Earlier, on a crowded machine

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
