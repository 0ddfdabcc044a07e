# The peak of one machine, remote signers, and the first version

Each series had a fresh virtual machine of 32 AMD EPYC cores without IFMA, which ran nothing else. **Its host often took cores away,** so each row gives the seconds that cores waited for it. No run is left out, and none reported a violation.
Cells give p50 and p99 in ms, then µs of CPU for a transaction.

## `steady.json`

`trial run workloads/steady.json --validators 4 --cores 4 --shorten 20`, in this order. 6a6d630d also had `--client shipped`. The first version ran under its own `trial`, with the file's seed. The waits of two neighbouring runs were counted together.

| Build | Seed | Yardstick, µs | Waited, s | `warmup` | `measure` | A height, ms | Verdict |
|---|---|---|---|---|---|---|---|
| 09f6d9e | | 81 | 0 | 1,025, 1,650; 60.5 | 1,000, 1,560; 56.4 | 1,000 | passed |
| 6a6d630d | 32307 | 66 | 1 | 218, 260; 51.3 | 219, 264; 54.3 | 51 | passed |
| With `--signer-ms 10` | 11263 | 65 | | 233, 286; 49.7 | 231, 280; 49.8 | 63 | passed |
| 09f6d9e | | 79 | 57 | 985, 1,520; 58.6 | 985, 1,560; 54.6 | 1,000 | passed |
| 6a6d630d | 24638 | 85 | 153 | **19,200, 25,800** | **2,100, 17,100**; 43.3 | 345 | none: limits missed, and the generator was late |
| With `--signer-ms 10` | 25559 | 80 | | 241, 308; 54.6 | 238, 292; 54.4 | 64 | passed |
| 09f6d9e | | 76 | 18 | 1,020, 1,560; 61.8 | 1,010, 1,560; 58.6 | 1,000 | passed |
| 6a6d630d | 30081 | 88 | 359 | 272, 1,045; 62.1 | 282, 470; 65.0 | 71 | passed |
| With `--signer-ms 10` | 1492 | 87 | | 2,030, 6,800; 65.5 | 296, 420; 70.7 | 78 | passed |

With seed 24638 the warmup had three heights in 15 s and settled nothing. The host was busy, but the pair after it lost over twice as much and did far better. So we ran the series again at 7808813b, and this time no run waited over 2 s for the host.

| Build | Seed | Yardstick, µs | `warmup` | `measure` | Verdict |
|---|---|---|---|---|---|
| 09f6d9e | | 78 | 1,045, 1,640; 64.6 | 1,050, 1,610; 62.0 | passed |
| 7808813b | 21031 | 72 | 220, 262; 54.3 | 220, 270; 56.4 | passed |
| With `--signer-ms 10` | 10815 | 70 | 232, 282; 49.4 | 234, 280; 52.3 | passed |
| 09f6d9e | | 72 | 980, 1,510; 58.6 | 980, 1,520; 55.5 | passed |
| 7808813b | 17113 | 83 | 222, 272; 56.0 | 220, 262; 56.2 | passed |
| With `--signer-ms 10` | 7078 | 78 | 233, 284; 50.7 | 232, 280; 50.9 | passed |
| 09f6d9e | | 68 | 975, 1,510; 56.4 | 960, 1,500; 52.6 | passed |
| 7808813b | 848 | 69 | 256, **6,200**; 45.5 | 214, 252; 49.0 | passed |
| With `--signer-ms 10` | 30895 | 70 | **17,000, 21,500** | **990, 10,800**; 35.6 | **failed** |

**So it was not the host.** We suspected [the time that rounds had just been given for the founders' rows](../bugs/execution/founders-outlasted-the-rounds.md), which makes a lost round cost 6 s. Launches alone (`--only warmup`) did not settle that, since none stalled with that allowance.

| 7808813b, in turn | p99 of each launch |
|---|---|
| As it was | 268, 880, 270, 262, 464, 262, 440 |
| Without the allowance | 298, 264, 260, 264, 262, 505, 262, 262, **2,860** |

The last of those lost 20 rounds, on a quiet machine. Why a launch loses rounds there is not traced.

108277fa gives the allowance only from the third round. It ran in turn with the release (e3f0f362, which has one fix), again without waiting for the host. All passed. Six launches are too few to show that the long stall is gone.

| Build | Seed | Yardstick, µs | `warmup` | `measure` |
|---|---|---|---|---|
| The release | 28965 | 72 | 298, 414; 55.2 | 294, 390; 52.3 |
| 108277fa | 329 | 72 | 217, 258; 51.2 | 218, 258; 53.5 |
| With `--signer-ms 10` | 17473 | 67 | 232, 282; 49.5 | 230, 280; 47.6 |
| The release | 14334 | 69 | 286, 368; 44.1 | 284, 366; 44.3 |
| 108277fa | 29785 | 67 | 221, **815**; 51.1 | 216, 256; 50.5 |
| With `--signer-ms 10` | 27065 | 74 | 233, 284; 49.8 | 232, 282; 50.1 |
| The release | 30727 | 84 | 286, 368; 46.5 | 286, 368; 46.4 |
| 108277fa | 3261 | 68 | 218, 258; 51.3 | 218, 260; 52.3 |
| With `--signer-ms 10` | 2302 | 69 | 252, **2,960**; 53.6 | 235, 284; 53.6 |

Remote signers add 9 to 10% to the p99, where a quarter is allowed.

## The peak

c8097a9a ran `ceiling.json --validators 4 --cores 6 --client shipped` with other steps, each of 6 s. The last run was of 17de5453 with an idle experiment. Here a cell begins with the thousands settled a second, and has no p50.

| Offered | Seed 29959 | 25279 | 14193 | 16031 |
|---|---|---|---|---|
| Yardstick, and seconds waited | 86, 128 | 76, 24 | 83, 132 | 85, 1 |
| 100 | 97: 795; 43.3 | 98: 304; 30.2 | 98: 370; 32.6 | |
| 120 | 119: 660; 33.4 | 120: 318; 26.7 | 96: 2,090; 41.6 | |
| 140 | 133: 775; 31.6 | 138: 376; 25.3 | 129: 3,620; 34.2 | 135: 372; 28.7 |
| 160 | 74: 29,000; 61 | 159: 434; 24.5 | 190: 1,610; 23.1 | |
| 170 | | | | 140: 1,450; 35.3 |
| 180 | 48: never; 90 | 180: 448; 22.6 | 28: 23,000; 142 | |
| 200 | 40: 19,500; 123 | 196: 545; 22.1 | 17: 23,900; 195 | 206: 1,680; 26.7 |
| 220 | | | | 204: 2,160; 26.7 |
| 240 | | | | 151: 4,820; 35.7 |

The peak is about 200,000 a second. In the two collapses the generator, which has the other eight cores, sent most requests late, so those steps have no verdict. We did not find whether the host, the generator or the validators gave way first.

[The rolling upgrade](../decisions/rolling-upgrades.md#at-the-peak) and [the EVM's isolation](../decisions/bystanders.md#validators-that-are-close-together) ran on such machines too.

## The EVM's rate

6a6d630d ran `evm/measure validator 1`, `gateway`, `geth 1` and `geth 0` in turn. Only the last run of all waited over a second for the host, and that for 7 s.

| Transfers a second | First | Second | Third |
|---|---|---|---|
| A validator | 32,441 | 29,263 | 33,298 |
| With its gateway | 17,087 | 15,899 | 15,490 |
| geth, with a block each second | 6,788 | 6,263 | 5,993 |
| geth, with blocks on demand | 6,594 | 6,661 | 4,777 |

Both goals are met in each round: 25,000 a second, and twice geth's rate. The slowest run with the gateway is 2.3 times geth's quickest.
No change aimed at this rate since an earlier series gave 24,500 to 29,600, and geth was a little quicker here too, so the gain is probably the machine's.
