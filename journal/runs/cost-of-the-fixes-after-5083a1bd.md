# What the fixes after 5083a1bd cost in speed

`trial run workloads/steady.json --shorten 20 --validators 4 --cores 4 --client shipped`, on an otherwise idle 32-core AMD EPYC. The two commits ran alternately, three times each, and every run is shown.

| Commit | p99 in ms | CPU in µs for each transaction | Yardstick |
|---|---|---|---|
| 5083a1bd | 402, 372, 370 | 51.5, 50.2, 45.3 | 76.3, 74.1, 71.7 |
| 35f00689 | 374, 374, 368 | 49.7, 46.7, 44.5 | 87.5, 82.1, 64.2 |

The runs of one commit differ by more than the two commits do.
