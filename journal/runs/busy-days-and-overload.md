# A busy day, overload and one gateway

Unless it says otherwise, each run had a quiet virtual machine of 32 AMD EPYC cores without IFMA, the shipped client, and 80 ms between regions. None reported a violation. Rates are thousands a second, times are p99s in ms, and CPU is µs a transaction of the median validator with its applications.

## The banks

`banks.json` carried its rate but waited for seconds. The validators' counters showed refusals as `over_share` at about half of their speed, for two reasons.

- **The door's queue and its speed were in different units.** The queue counted a bank's payment of 640 bytes in full, and the speed counted half.
- **The short queue was less than the heights in flight hold.** A transaction is unordered for about 250 ms, so 150 ms at the node's speed are full at 60% of that speed. Any application with two thirds of the traffic was held to that, however idle the network was. What it was refused came back as retries, which made it more of a flood.

So a dominant application may now wait 0.5 s while all that is offered is within 70% of the speed. We chose a slope from there over a switch with memory, which one stall would have left on.

| One run each | `third`, against 800 | `all`, against 1,500 | Refusals |
|---|---|---|---|
| Before (`aa37d412`) | **9,950** | **14,400** | 695,000 |
| Both changes, and the client's below | 392 | 745 | 2,500 |
| Later, with heights from 50 ms | 342 | 525 | none |

The three changes were not measured apart on a real network. In the door's model, the slope alone ends the refusals of `TestOneApplicationMayHaveMostOfABusyDay`.
With the same build, `retail.json` cut to its phases `warmup`, `payroll` and `retail` had 360 and 446, against 600. It was not run whole.

**That mend broke `rush.json`.** Bytes cost little processor time, so its flood of transactions of 100 KB passed for a busy day, and 100 MB a second were admitted. Bytes beyond 2 KiB now count in full at the door, but not towards the speed.

| Bystanders, against 800; full length, four validators of four cores | `few` | `crowd` | `fat` |
|---|---|---|---|
| `rush.json`, with that fault | 620 | 545 | **1,225** |
| `rush-traitor.json`, with it | 620 | 665 | **1,890** |
| `rush.json`, mended (`1491fcf5`) | 585 | 515 | 294 |
| `rush-traitor.json`, mended | 725 | 625 | 466 |

`surge.json` passed before that second mend, with 284 and 590 for its payments against 600 and 800.
On a shared Intel machine that lost up to 18% of its time (yardstick 113), `surge.json` passed again at `e7c5cc46` with 326 and 745. There `rush-traitor.json` **missed** with 855 in `few` and 5,450 in `crowd`, and had no verdict since its generator was late. So none of the three has passed three times of three.

## Copies

We counted which rule had called for each hedge, on a crowded machine. Over nine in ten were sent while no receipt was prompt: for lack of an answer, or because one such lack had marked the node as failing. Hardly any were for a lost or overtaken transaction. Much of that queue was the client's own, for want of CPU.
So a client is now also in a crowd while the attempt's own stream brings receipts, but late.

| | Before | After |
|---|---|---|
| Copies beside 6,000 transactions, in the client's model | 1,967 | under 60 |
| There, the p99 when the near node then swallows all | 6,330 | 7,750 |
| Hedges at 230, on four validators of six cores, in 4 s | 319,000 | 67,000 |

At first any receipt counted as delivering. A node could then have sat on a rare application's transactions while it served the rest, so only late ones count. And the bound on a prompt receipt shrank with the interval of 50 ms, which hid a withholding third until it was set back to 650 ms.

## Overload

| Four validators of three cores, one run; offered | 90 | 105 | 120 | 220 | 220 | 220 |
|---|---|---|---|---|---|---|
| Settled | 87 | 99 | 108 | 99 | 106 | 88 |
| p99 | 530 | 870 | 1,260 | | | |

Over 15 s at twice its highest rate within a second, it settled 93% of that rate, and the clients hedged about 1,000 attempts.

On 100 machines of eight cores, `quarter-million.json` settled 208 with a queue of 4 s. The doors read a speed of 325, since the serial path was the limit and cores were idle. They assure half of that and keep a quarter more for light payers, which was all that the chain could carry.
So once eight cuts in a row are full, the speed is now at most what they order. Only a unit test shows that. The run's 207,000 failed connections were those of the region that it killed: a setback counts under the phase in which its request was sent.

## Against `ee4f8228`

Four validators of six cores, in turn, with new seeds and phases of 4 s. `ee4f8228` had one fix and `--capacity 400000`, and the new build was `1491fcf5` before its last rebase. The first run of each found the machine's memory untouched, and was the worst.

| Offered | `ee4f8228`: settled | p99 | CPU | New: settled | p99 | CPU |
|---|---|---|---|---|---|---|
| 80 at one validator; the others' CPU | 82, 80, 79 | 590, 520, 540 | 37.4, 28.6, 30.1 | 80, 81, 79 | 398, 422, 404 | 29.3, 30.0, 30.3 |
| 140 | 142, 132, 136 | 730, 605, 630 | 34.6, 34.2, 34.7 | 135, 133, 136 | 470, 464, 460 | 29.1, 30.3, 29.6 |
| 160, and 180 | 121, 146, 151 | 3,840, 1,050, 940 | 42.6, 35.5, 34.4 | 141, 149, 168 | 1,610, 1,130, 665 | 33.7, 30.5, 27.5 |
| 200 | | | | 145, 178, 176 | never, 2,000, 1,270 | 35.2, 26.8, 26.8 |
| 220 | | | | 117, 165, 197 | never, 2,740, 1,560 | 38.2, 29.7, 25.2 |

**Both goals are missed.** A validator without clients takes as much CPU as before, where 0.7 was wanted, although its heights take 58 ms and the release's 140. The highest rate within a second is about 1.15 times as high, where 1.7 was wanted. In the first run it also settled less beyond its limit, while the generator was late.
Two earlier builds with heights of 125 ms had kept up 200 within 680 and 845 ms at 24.4 µs, in one run each whose steps were smaller. Why these runs did worse there was not found. The generator takes 30 µs a transaction, so from 230 on its eight cores are what is measured.

## One gateway

One client with one stream sent through one of two validators, without delay. One run each.

| Offered | 160 | 200 or 210 | 250 | 250 | 250 |
|---|---|---|---|---|---|
| Before, ten cores: settled, and p99 | 156; 254 | 188; 1,215 | 189; 13,800 | 201; 11,300 | 205; 7,850 |
| After, eleven cores | | 194; 219 | 240; 376 | 186; 5,050 | 174; 5,150 |

Three changes lie between them, which were not measured apart:

- A busy node without IFMA joined the parts of a large submission into one group again, and left its other checkers idle. In fake time, four parts took three times as long as they now do.
- The client ended all of a stream's flights on one goroutine, at 3.6 µs each with the generator's part.
- A full queue in the client marked the node as broken, which then stood idle until a probe had answered. With a single validator on a crowded machine, that had halved what was settled.

**It holds 250 only until something puts it behind.** It then hedged 153,000 attempts to the other validator, and stayed near 180 although the hedges ended. The cause was not found.

## Two later runs

`retail.json` passed whole once, on a quiet machine at 95a8702c. Its phases had p99s of 374, 312 and 460 ms, and the wiped validator rejoined in 21.5 s.
`rush.json` failed on a shared machine at e7c5cc46: `few` had a p99 of 865 ms and `crowd` 3,140, against 800.
