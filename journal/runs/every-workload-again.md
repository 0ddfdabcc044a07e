# The workloads again, at most three at a time

[The series before](every-workload.md) left seventeen workloads without a verdict. These three each had a fresh virtual machine of 32 cores, and use that entry's notation.
They were meant for one build. But [three bugs around a change of keys](../bugs/consensus/retiring-key-vouches.md) were mended meanwhile, so each series ran another.
The builds differ only in what counts while a validator's keys change.

## At b70e1037

Two ran at a time, on 16 cores each. For some minutes the host took up to 56% of the time.

| Workload and flags | Stolen | Verdict |
|---|---|---|
| `changes`, alone | 37% | **failed**: a motion was four heights short when its phase ended (rule 8), the p99 rose 2.83 times, and the wiped validator did not rejoin. Its logs were not kept. |
| `--validators 4 --cores 3 --rate 10000`: `crashes`, `byzantine`, `past` (m), `absence --shorten 40` | 0 to 1% | passed |
| The same: `replay --shorten 60 --no-snapshots` | 51% | passed |
| The same: `disagreement` | 25% | void: a late generator |
| `audit/divergence`, `links` (m) | 0 | passed |
| `audit/power`, `traitors` (m), `shipped` | 50 to 56% | passed |
| `audit/returns`, `rehearsal`, each `--rate 1000` (m) | 0 | passed |
| `audit/rivals` | | void: it must run within the module, and we started it elsewhere |
| `overload --validators 4 --cores 4`, alone | 0 | passed |

In turn, `steady.json` had p99s of 1,620, 1,560 and 1,570 at `09f6d9e`; 416, 408 and 402 at `be37683`; and 414, 382 and 398 here. The yardstick was 94 to 98.

## At c0da1efb

The host took at most a tenth, and the yardstick was 64 to 94. `changes` began only once a probe had found the host quiet. No run had a violation.

| Workload and flags | Cores | Verdict |
|---|---|---|
| `changes` | 32 | passed: 1.05 times, a longest gap of 226, and a rejoin in 10.5 s |
| Thinned: `crashes`, `byzantine`, `disagreement`, `return`, `absence --shorten 40`, `large --shorten 30`, `replay --shorten 60 --no-snapshots` | 10 or 11 | passed |
| Thinned: `past`, `spikes --shorten 20`, `hot --shorten 15` | 10 or 11 m | passed |
| Thinned: `bank` | 11 | **failed**: 3,860 in `calm`, against 2,000. `return`, on the same disk, had 4,020 in its second phase. We guess at `large` writing its genesis, and did not check. |
| `audit/divergence`, `links`, `shipped`, `rivals`, `power`, `traitors`, `bundles`, `flicker`; `clocks` | 10 or 11 m | passed |
| `audit/returns`, `power31`, `traitors31`, each with 10 validators and `--rate 1000` | 16 m | passed |
| `audit/rehearsal --rate 1000` | 16 m | void: its forger did nothing, as once before |
| `bad-day`, `scattered`, each `--validators 7 --rate 5000` | 16 m | passed |
| `followers` (m), `disks` | 16 | passed |
| `nation --shorten 60` | 11 | passed: 191, at CPU 101, in 7,755 MiB |
| `peak --validators 4 --cores 5 --rate 50000` | 32 | passed: 412 in `peak` |

## At 62a3eed2

Each ran alone, but for the two `overlap`s, which had 16 cores each (m). The host took at most 1%, and no run had a violation.
[Performance](../../docs/performance.md#four-validators) has the flags, and the three versions in turn.

| Workload | Verdict |
|---|---|
| `changes` | passed: 175 to 201, 1.03 times, a longest gap of 255, and a rejoin in 10.5 s |
| `rush`, `surge`, `pool`, `price`, `overload`, `steps60`, `steps75`, `overlap-quorum` | passed |
| `ceiling` | passed: 474, 492, 530, 520, 720 and 3,480 from 70,000 to 120,000 a second |
| `steps` | passed: at most 555, but 10,100 in its last step |
| `rush-traitor` | **failed**: bystanders 1,410, 915 and 1,330; traders 1,490 and 1,330 |
| `starved` | **failed**: 1,570, and 1,650 in its worst 10 s; 1,510 in `waking` |
| `overlap` | **failed**: [10,150](../bugs/consensus/overlap.md) |
| `paged` | **failed**: 366 in `measure`, but [a rejoin in 15 s](../bugs/kit/leap-on-cold-pages.md). The wiped validator had only the shortened phase of its 480 s, and did not return in it. |

These ran on a fourth machine, three at a time and beside the simulation (m, yardstick 50 to 62).

| Workload | Verdict |
|---|---|
| `smoke`, the seven of `short/` | passed |
| `audit/outside31 --validators 10 --rate 1000` | passed. Five validators ran in each of two network namespaces, with no route between them from 99 to 115 s. No power loss was staged. |
| `audit/rehearsal --rate 1000` | void again: its forger did nothing. We did not find out why. |
