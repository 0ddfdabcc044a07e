# Payments at the full rate

One run of each, on `2b6c27729`, with heights of 125 ms. Four validators and the generator shared a quiet machine of 32 cores (AMD EPYC, AVX2), with 80 ms between regions. No run had a violation or an unanswered request.

| Workload | Cores each | Phase | A second | p99, ms | Limit | CPU, µs each |
|---|---|---|---|---|---|---|
| `banks.json` | 4 | third | 29,918 | **2,190** | 800 | 79 |
| | | all | 30,168 | **3,440** | 1,500 | 94 |
| | | after | 29,946 | 334 | 600 | 48 |
| `retail.json` | 6 | plain | 50,044 | 382 | 600 | 54 |
| | | payroll | 50,204 | 372 | 600 | 37 |
| | | retail | 49,882 | **640** | 600 | 71 |
| | | paused | 49,783 | 575 | | 74 |
| | | wiped | 49,650 | 565 | | 80 |
| Each ingredient alone | 6 | plain | 50,069 | 374 | | 35.1 |
| | | with a key and a deadline | 50,092 | 378 | | 38.8 |
| | | the same, and 100,000 payees watched | 49,992 | 386 | | **43.7** |
| | | one account, with keys | 98,439 | 380 | | 23.4 |

The last four are `retail.json`'s streams `plain` and `payroll` with 200,000 accounts, for 10 to 12 s each. The last was offered 100,000 a second, straight after 50,000.

- **`banks.json` fails on latency.** It used to collapse at 7,000 a second.
- **`retail.json` misses one limit, and ended as not run.** The wiped validator rejoined in 39 s, but was still fetching the heights that it had skipped when the audit asked for their receipts.
- **A key and a deadline cost 1.11 times a plain payment.** The goal was 1.3.
- **Watching costs 13%,** against a goal of 10%. That is with every payment watched, and from two runs.

## Why the banks wait

[It has since been mended](busy-days-and-overload.md#the-banks). The validators used under three of their four cores, and each request took 1.16 to 1.19 attempts. A run at a sixth of the rate passed on a busy machine. With the validators confined to one thread there, their doors began to refuse as `over_share`.

By reading: past half of its speed, a door gives an application with most of the traffic a queue of only 150 ms. That queue is filled by bytes, and the speed is counted in half as many for a large transaction. And the other applications' traffic takes five seconds to fade, so an application that is left alone counts as a flood for that long.
Doubling that queue more than halved the refusals in `third` and raised those in `all` by a quarter, in one pair of runs whose cores were saturated. It was not kept, since the floods' workloads could not be measured with it.

## Faults with references and rows

`retail.json` with a stream of banks that change their keys, at 780 a second with 20 s of retention, on a machine with a load of up to 620: no violation and nothing unanswered through its pause, hang and wipe. It missed all three limits on latency, by up to 20 s.

## Keys and one busy payer, with heights of 50 ms

`trial run workloads/keys.json --cores 4 --retention 512MiB`, twice on `0960f79c`, with six more cores for the generator, on a busy machine. The workload itself asks for six cores a validator, and has not run so.

| | First run | Second run |
|---|---|---|
| CPU of a plain payment at 50,000 a second, µs | 37.2, 36.9 | 38.0, 37.0 |
| With a key and a deadline | 42.0, 41.4 | 42.3, 41.9 |
| One account with keys, offered 100,000 a second: settled | 96,670 | 100,220 |
| Its p99, ms, against a limit of 600 | **1,500** | **1,035** |

A key and a deadline cost 1.11 to 1.13 times a plain payment. One account's rate is carried, but on four cores with a queue. In the first run the generator was late too.
