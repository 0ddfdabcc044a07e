# Starved voters, withholders and stalls, before and after heights in flight

Each row is one run on a virtual machine with 32 AMD EPYC cores. Its hosts differed: the yardstick is the time of one signature's check, and a starved validator's single core is enough for these loads only on the quicker ones. **So the rows cannot rank the builds,** and nothing has passed three times of three. No run broke a rule.

- **A** is `82fa9ec9`, with one height at a time and an interval of 125 ms.
- **B** has heights in flight, an interval of 50 ms, cautious proposers, and [the door that goes by the chain's rate](../decisions/keeping-up.md#a-voter-that-cannot-keep-up).
- **C** also has [relief](../decisions/keeping-up.md#short-heights). The door was taken out after these runs, and that build has had none.

| Workload | Build | Yardstick, µs | Seconds that cores waited for the host | p99 in ms, by phase | Verdict |
|---|---|---|---|---|---|
| `starved.json` | A | 78 | 12 | `starved` 655, `waking` 575 | passed |
| | A | 87 | 9 | 2,290, 675 | failed |
| | B | 87 | 9 | 2,010, 620 | failed |
| | C | 88 | 29 | 13,600, 940 | failed |
| `trailing.json` | C | 94 | 4 | `starved` 785, `edge` 675, `needed` 770, `waking` 410 | failed |
| `trailing.json --rate 45000` | A | 69 | 0 | 740, 815, 795, 448 | failed |
| | B | 73 | 0 | 366, 2,450, 12,350, 356 | failed |
| | C | 88 | 44 | 1,310, 9,200, 32,200, 5,500 | failed |

In `starved.json`, `waking` had failed once with 1,750 ms. That did not come again in four runs. What fails is the starved phase, whenever the one core cannot carry the load: the backlog of the first seconds then drains slowly or not at all.

In C's `trailing.json`, the miss in `starved` is of the first seconds. The starved validator was the proposer then, and took 300 ms for each of three builds before it knew that it was slow.

| Shortened scenes | A | B |
|---|---|---|
| `onset.json`'s `calm` and `withhold`, on ten validators at 8,000 a second: p99 | 358, 505 | 266, 530 |
| `overlap.json --rate 1000`, with 45 s of its faults: bystanders' p99 | 13,300 | 3,440 |
| Stalls of the ledger at 60,000 a second on four validators: bystanders' p99 | 790 | 670 |
