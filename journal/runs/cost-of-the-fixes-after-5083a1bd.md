# What the fixes after 5083a1bd cost in speed

`trial run workloads/steady.json --shorten 20 --validators 4 --cores 4 --client shipped`, on an otherwise idle 32-core AMD EPYC. The two commits ran alternately, three times each, and every run is shown.

| Commit | p99 in ms | CPU in µs for each transaction | Yardstick |
|---|---|---|---|
| 5083a1bd | 402, 372, 370 | 51.5, 50.2, 45.3 | 76.3, 74.1, 71.7 |
| 35f00689 | 374, 374, 368 | 49.7, 46.7, 44.5 | 87.5, 82.1, 64.2 |

A later series, by the same method, took the CPU of the whole run from the host:

| Commit | p99 in ms | CPU in s | Yardstick |
|---|---|---|---|
| 5083a1bd | 414, 372, 378 | 723, 405, 397 | 65.5, 71.0, 68.5 |
| 0d9660ae | 386, 372, 378 | 511, 395, 403 | 74.5, 66.2, 70.6 |

The first run of each also compiled `trial`. In both series, the runs of one commit differ by more than the two commits do. This workload has no restart or overload, where the fixes cost most.

The same comparison at 9fd31f20 gave a p99 of 370, 372 and 368 ms, against 370, 372 and 370 for 5083a1bd.
