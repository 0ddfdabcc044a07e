# Overload, the highest rate and one gateway, on a quiet machine

All runs had a virtual machine of 32 AMD EPYC cores without IFMA, `--client shipped`, 200,000 accounts, new seeds, and `ceiling.json` in phases of 4 s with 30 reads a second. None reported a violation.
Rates are thousands a second. A rising phase settles less than it is offered, since more is in flight at its end. CPU is µs a transaction of the median validator with its applications.

## The first changes against `ee4f8228`

They ran in turn on four validators of six cores, before the client knew of crowds. `ee4f8228` had `--capacity 400000`. The host took 64 to 321 core-seconds from each run, and the most from the second pair.

| Offered | `ee4f8228`: settled | p99, ms | CPU | New: settled | p99, ms | CPU |
|---|---|---|---|---|---|---|
| 120 | 112, 67, 103 | 600, never, 830 | 36, 56, 41 | | | |
| 150, and 160 | 114, 81, 104 | never | 39, 49, 43 | 141, 151, 150 | 770, 645, 585 | 29, 25, 25 |
| 200 | | | | 139, 181, 188 | never, 1,200, 760 | 33, 25, 23 |
| 280, and 360 | 81, 52, 82 | never | 51, 78, 58 | 52, 73, 63 | never | 93, 91, 76 |

At 360 the generator's eight cores were full, and it could not read its receipts: the first validator still admitted 110,000 to 195,000 in those 4 s. It also hedged over 100,000 transactions that had been admitted, which led to [the crowd](../bugs/api/overload-was-silence.md).
With a quarter of the validators taking every client at 80, the others had a CPU of 31, 63 and 29 before, and 26, 36 and 29 after.

## At `6f13f45d`

No run waited over 3 s for the host (yardstick 66 to 87).

| Four validators of three cores; offered | 80 | 100 | 200 | 200 |
|---|---|---|---|---|
| Settled | 76, 77, 77 | 97, 96, 98 | 96, 102, 101 | 82, 94, 100 |
| p99, ms | 496, 570, 510 | 635, 690, 600 | | |
| CPU | 25, 25, 25 | 24, 24, 23 | 27, 27, 27 | 31, 29, 27 |

So over 8 s at twice its rate, the network settled 92%, 102% and 103% of that rate. Its heights grew to between 400 and 670 ms meanwhile.

| Two validators of twelve cores, of which one takes every client; offered | 80 | 160 | 210 | 250 | 250 |
|---|---|---|---|---|---|
| Settled | 74, 72, 73 | 149, 150, 150 | 207, 206, 207 | 231, 239, 240 | 235, 219, 246 |
| p99, ms | 545, 486, 476 | 595, 635, 615 | 700, 675, 700 | 790, 685, 760 | 1,330, 1,370, 760 |
| The entry's CPU | 44, 44, 42 | 34, 34, 34 | 31, 32, 31 | 32, 30, 28 | 33, 35, 30 |

The entry admitted 245,000 to 252,000 a second in both of the last phases, and refused nothing. The generator had four clients, and took 6.5 to 7.5 of its eight cores there. In the two slower runs it began to hedge.

With their phases cut to between 8 and 18 s, on four validators of four cores and once each, `rush.json` passed (bystanders' p99 620, 565 and 535) and so did `surge.json` (payments 366 and 560). [`rush-traitor.json` failed](../bugs/lanes/flooded-lane.md#a-second-round).

## With IFMA

On a crowded Intel machine (yardstick 98 to 105), two validators of one core each had 9,000 a second in heights of a second, and one took every client. In three runs in turn, the other took 47, 46 and 46 under `ee4f8228`, and 34, 33 and 33 at `6f13f45d`.
About 12 of each is the same at any rate.

## At `563cf9f9`, with heights of 50 ms

All the runs above had heights of 125 ms. These ran in turn with `ee4f8228`, on four validators of six cores, and none waited over 5 s for the host. **Short heights have used up the savings of CPU, and some of the rate.**

| Offered | `ee4f8228`: settled | p99, ms | CPU | New: settled | p99, ms | CPU |
|---|---|---|---|---|---|---|
| 80 at one validator; the others' CPU | 76, 77, 75 | 505, 525, 550 | 26, 27, 30 | 76, 78, 76 | 448, 448, 444 | 34, 31, 32 |
| 140, and 160 | 136, 133, 133 | 555, 570, 610 | 31, 29, 32 | 151, 153, 153 | 590, 720, 690 | 29, 29, 30 |
| 200 | | | | 152, 178, 161 | 2,120, 1,015, 2,480 | 34, 27, 31 |
| 225 | | | | 158, 166, 129 | never, 2,400, never | 33, 30, 40 |

`ee4f8228` was not taken beyond 140, so the highest rate within a second is at most 1.15 times its own. At 200 and 225 the clients hedged up to 188,000 admitted transactions in a phase, since a crowd begins only once validators refuse. The generator then had seven of its eight cores busy.

One client with one stream, without delay between regions, settled 187 of 200 through one validator of twelve cores, at a p99 of 482 ms. At 250 it settled 155 and 173, and many of its attempts had no reply in time. That was one run, and the cause was not sought.

`rush-traitor.json`, with phases of 8 to 14 s and without its last, passed three times of three on four validators of four cores:

| p99, ms | `few` | `crowd` | `fat` |
|---|---|---|---|
| Bystanders, against 800 | 545, 450, 540 | 750, 645, 655 | 378, 374, 372 |
| Traders, against 1,000 | 575, 454, 550 | | 384, 376, 368 |

Short heights came between its failure and these runs, so they do not show what the changes to the rescue gain by themselves.
