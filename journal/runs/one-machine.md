# One machine, after terms and holdings

## The question

`starved.json` failed, and a transaction cost 57 µs of CPU where the roofline gives 38 for `be37683`. Had the features that were merged side by side made the node dearer?

**They had not. That was a wrong guess.** The 38 is of a validator without clients, on a quicker machine. Under one `trial`, on one machine, both nodes cost the same. So the goal of 0.6 of `be37683`'s CPU is missed.

Each series had a fresh virtual machine of 32 cores (AMD EPYC). Times are in ms, and CPU in µs a transaction. No run reported a violation.

## `steady.json`

`--shorten 20 --validators 4 --cores 4 --client shipped`, alternately, with `--binary` for the old node.

| Node | p50 | p99 | CPU | Of it the node | Peak MiB | Yardstick |
|---|---|---|---|---|---|---|
| `be37683` | 294, 294, 300 | 376, 378, 388 | 58.0, 58.4, 64.5 | 43.2, 43.4, 47.8 | 3,004 to 3,021 | 68, 80, 83 |
| `b0db027d` | 302, 306, 304 | 388, 400, 392 | 57.9, 63.7, 63.2 | 40.3, 44.6, 43.9 | 3,396 to 3,430 | 78, 79, 90 |

**The new node is about 10 ms slower here**, in all three pairs, and holds 400 MiB more. We did not find why. Admission now waits for a tick of 8 ms, which may explain half.
An earlier pair, of 15 s, had a p99 of 440 and a CPU of 68 for `be37683`, which ran first, and 408 and 65 for `c404755e`.

In the node's profile, signatures take 47%, the lanes 7%, and Go's scheduler and collector 6%. No other package takes 5%, and the accounts' histories take 2%. So there was no large cost to remove.

## `starved.json`

| Node | p99 in `warmup` | `starved` | `waking` | CPU in `starved` |
|---|---|---|---|---|
| `c404755e`, the machine's third run | 6,800 | 12,600 | 11,150 | 55 |
| `b0db027d`, the machine's first run | 3,280 | 10,300 | 9,150 | 53 |
| `b0db027d`, its second | 945 | 1,480 (worst 10 s: 1,740) | 8,850 | 47 |
| `be37683`, its ninth | 1,550 | 18,000 | 13,500 | 67 |

- **Calm already takes 1.6 to 1.7 of a validator's two cores.** So a tenth more CPU decides between 1.5 s and 10.
- **The first run at this size was the worst or next to it on every machine.** We think that it pays for fresh pages. A validator grows by 50 MB a second in its first half minute, and on a like machine the first touch of a page cost 9 µs, against 2.3 later.
- **`waking` failed in every run**, also after a `starved` of 905. The chain settles 13,000 to 17,000 a second from the moment that the four return, and they need 7 to 14 s to be back.
  The median validator uses at most a fifth more cores than before. In a smaller rig a height took two rounds, and the steps of the applications that served the leap took three times as long.
  [The cause was the merges for `Writes`](../decisions/cheap-returns.md).

## The others, at `b0db027d`

One run each, with `--validators 4 --client shipped`, in this order on one machine.

| Workload | Verdict | Figures |
|---|---|---|
| `bank.json` | passed | p99 468 calm, 470 with one killed, 472 with one cut off; CPU 74 |
| `peak.json --cores 6` | none: the generator was late in `spikes` and `step` | p99 3,080 in `peak`, 775 in `region`, 15,800 in `return`, 10,100 for bystanders of `spikes`, 19,700 in `step`, which settled 103,000 a second of 150,000; CPU 52 in `peak` |
| `surge.json --cores 4` | passed | in `frenzy`, payments' p99 690, admitted bundles' 1,480, and 22,400 bundles a second |
| `rush.json --cores 4 --only warmup,crowd` | failed | bystanders' p99 6,650 |
| `pool.json --cores 6` | passed | 30,000 bundles a second with a p99 of 605 |

As in `starved.json`, a validator's return is worse than its absence. `peak.json --only warmup,peak` passes in some runs:

| Node | p99 in `peak`, against 600 | CPU |
|---|---|---|
| `c404755e`, after a run of `starved.json` | 575 | 46 |
| `b0db027d`, another machine's first run | 8,350 | 53 |
| `be37683` with `--capacity 200000`, its second | 1,095 | 46 |
| `b0db027d`, its third | 550 | 44 |

Both misses of `peak` at `b0db027d` needed more memory than any earlier run on their machine.

## What was tried, and not kept

[The patch](one-machine-switches.patch) applies to `6fe7fbaf`, and has a switch for each. `steady.json --shorten 12 --validators 4 --cores 3` ran two at a time, on the halves of one machine, once each.

| Change | Switch | CPU | p99 |
|---|---|---|---|
| None | | 60.9, 58.4, 61.0 | 454, 418, 450 |
| Huge pages for the heaps | `XH=4096 XA=1024` | 60.6 | 452 |
| Admission on a tick of 16 ms, not 8 | `XT=16` | 60.1 | 486 |
| Voters gather signatures for 50 ms, not 20 | `XV=50` | 61.7 | 488 |
| The client sends every 6 ms, not 2 | `XC=6` | 59.5 | 498 |
| Those four together | | 53.9 | 422 |
| One processor for each application | `XG=1` | 57.5 | 555 |
| `GOGC=100`, which saved 470 MiB | | 63.7 | 470 |

In that machine's first pair, huge pages had 71.0 and 620, and no change 70.3 and 760. They cut the node's page faults from thousands a second to under 100, and saved no CPU.
No change gains more than the noise by itself. The four together may gain 8%, but that is one run, on a half whose yardstick was 72 against 87.

**Vouching.** The starved validator still spends a fifth of its node's time on signatures, since it waits only 100 ms for the others, and tries to keep up every 3 s.
These runs had the first two phases of `starved.json`, with 24 s for the second and other victims, in this order.

| Change | p99 in `starved` | CPU |
|---|---|---|
| The four above, and `XG=1`: the machine's first run | 16,100 | 52 |
| Those, and a wait of 30 µs more for each transaction of the cut (`XW=30`) | 1,350 | 45 |
| Those, and a validator on one core always counts as starved (`XF=1`, a bound and no design) | 1,140 | 46 |
| Only `XW=30 XF=1` | 7,600 | 51 |
| None | 1,880 | 48 |

The whole workload with `XC=6 XG=1 XW=30 XS=10000` had 1,045 in `starved`, and 905 with all the rest too. But `waking` had 20,700 and 13,900, so nothing was kept.
Seven more runs, while the host withheld 3 to 25% of the machine's time, had p99s from 3.7 s to no answer, and say nothing of the switches.
