# Format 4 against ee4f8228, on one machine

## Method

**Old** is `e3f0f362`: the release `ee4f8228` with one consensus fix and the new workload files. **New** is `adcc67cb`.
They ran alternately, old first, with no discarded runs, on a virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else, though its host had other tenants.
**The processor has no AVX-512 IFMA.** `onset.json` ran on a second such machine. Each commit was built with Go 1.26.8, and used its own `trial` and client.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/megablock ./cmd/trial
run="--binary bin/megablock --seed $SEED"
bin/trial run workloads/trailing.json $run
bin/trial run workloads/steady.json --validators 4 --cores 4 --shorten 20 --client shipped $run
bin/trial run workloads/onset.json --validators 7 --cores 3 --rate 8000 --only warmup,edge2,withhold $run
```

Every run is below. All reached a verdict, answered every request and broke no rule. A phase's cell gives **p50 and p99 in ms, then µs of CPU for a transaction**.
The yardstick is one ed25519 verification, in µs.

## `steady.json`

| Seed | Commit | `warmup` | `measure` | Yardstick | Verdict |
|---|---|---|---|---|---|
| 7441 | old | 290, 372; 49.5 | 290, 376; 49.3 | 74.1 | passed |
| | new | 284, 362; 41.2 | 282, 362; 39.0 | 74.0 | passed |
| 7442 | old | 288, 372; 47.2 | 290, 372; 48.6 | 85.6 | passed |
| | new | 284, 362; 40.3 | 282, 362; 39.2 | 69.3 | passed |
| 7443 | old | 286, 368; 44.9 | 288, 368; 47.1 | 83.7 | passed |
| | new | 284, 366; 42.6 | 286, 368; 42.1 | 76.9 | passed |

## `trailing.json`

The limits on the p99 are 600 in `starved`, 1,200 in `edge`, and 800 in `needed` and `waking`. Misses are bold.

| Seed | Commit | `warmup` | `starved` | `edge` | `needed` | `waking` | Yardstick | Verdict |
|---|---|---|---|---|---|---|---|---|
| 7441 | old | 300, 482; 55.7 | 332, 570; 59.8 | 324, **1,380**; 50.5 | 494, **805**; 43.4 | 310, 570; 60.1 | 84.3 | failed |
| | new | 286, 382; 41.4 | 312, 460; 47.7 | 314, 685; 48.2 | 436, 740; 38.7 | 302, 446; 45.6 | 71.2 | passed |
| 7442 | old | 292, 414; 49.9 | 344, 515; 61.1 | 362, **1,780**; 62.4 | 525, **845**; 45.9 | 304, 462; 54.5 | 82.0 | failed |
| | new | 292, 386; 49.3 | 314, 466; 52.8 | 324, 805; 53.6 | 390, 700; 35.8 | 290, 422; 41.2 | 76.4 | passed |
| 7443 | old | 292, 440; 45.9 | 314, 494; 47.9 | 318, **1,270**; 47.5 | 454, 765; 38.9 | 302, 520; 50.5 | 65.5 | failed |
| | new | 284, 368; 40.8 | 308, 535; 45.2 | 308, 800; 44.1 | 380, 585; 36.8 | 294, 430; 45.4 | 69.9 | passed |

## `onset.json`, reduced

Two of seven validators withhold. The limits in `withhold` are a p99 of 800, and 1,000 in its worst 10 s. A third pair of runs was left out beforehand, for lack of time.

| Seed | Commit | `warmup` | `edge2` | `withhold` | Its worst 10 s | Its slowest request | Admitted, but no receipt in time | Yardstick | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| 7451 | old | 276, 356; 140 | 278, 1,050; 87.0 | 302, **985**; 91.7 | **1,050** | 1,470 | 6,073 | 66.6 | failed |
| | new | 274, 350; 128 | 276, 354; 92.5 | 290, 494; 80.8 | 910 | 1,500 | 1,412 | 66.2 | passed |
| 7452 | old | 276, 356; 139 | 282, 540; 87.0 | 300, **1,000**; 88.5 | **1,075** | 1,600 | 5,983 | 73.1 | failed |
| | new | 274, 352; 132 | 282, 765; 86.6 | 294, **805**; 83.1 | **1,100** | 1,610 | 1,475 | 71.7 | failed |

## What may be concluded

- `trailing.json` went from three failures to three passes. The clear gain is in `edge`. `needed` and `waking` were also faster in every pair, but the ranges of `starved` overlap.
- Calm latency is about the same: the median p99 fell from 372 to 362, and the ranges touch.
- A calm transaction took less CPU in every pair, and the median fell by 19%. But the old commit had the slower yardstick in two pairs, so some of that may be the machine. The pair with equal yardsticks differs by 21%.
- Under withholding, a quarter as many requests wait in vain, but the slowest wait as long as before. About 1% of the phase's requests are still caught, which is probably why its p99 differs so much between the two seeds.

## What may not

- Nothing here says how 100 validators behave, or a processor with IFMA, or a higher rate. At 45,000 a second, an earlier run of `needed` was [worse than the release's](../decisions/keeping-up.md).
- Over a hundred commits lie between the two, and they change the client and `trial` too. No gain can be given to one change.
- Two or three short runs do not give a rate of failure. In particular, `withhold` does not reliably meet its limits.

## With heights of 50 ms

`steady.json` ran again in the same way, with 2877b42a against the release, on an AMD EPYC. All six runs passed.

| Run | Seed | Yardstick, µs | p50, p99 in ms | A height, ms | CPU, µs a transaction |
|---|---|---|---|---|---|
| The release | 8597 | 77 | 290, 380 | 135 | 51.7 |
| 2877b42a | 14553 | 71 | 223, 270 | 52 | 59.0 |
| The release | 10345 | 72 | 288, 372 | 135 | 48.1 |
| 2877b42a | 21385 | 69 | 221, 264 | 52 | 55.2 |
| The release | 6367 | 65 | 286, 368 | 134 | 44.8 |
| 2877b42a | 27902 | 66 | 216, 256 | 51 | 51.6 |
