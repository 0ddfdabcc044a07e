# Every timed run before the first release

The figure that matters is the p99 from a transaction's intended send time to its verified final receipt, on
[`workloads/steady.json`](../../workloads/steady.json), with every receipt and read checked against an independent model.

**The target rig** is 100 validators, each with its twelve applications on a four-core virtual machine, in 4 regions
80 ms apart, with a client machine in each region. [trial.md](../../docs/run/trial.md#on-many-machines) gives the commands for such a run;
the flags below are added to them. Each figure is one run of commit `023723a`, unless it says otherwise.
The newest are those of [a bad day](#a-bad-day), of [a surge](#a-surge-of-bundles) and [under faults](#under-faults).

**Every later figure on this page is older than [the journal's bug fixes](../README.md), and some of those cost speed.** A signature now takes [a second sync](../bugs/consensus/record-written-back.md), and so does
[its justification](../bugs/consensus/lock-without-its-polka.md). Each write of an application [counts toward its limit](../bugs/kit/state-without-a-bound.md), and each node [asks every validator](../bugs/consensus/stale-node-passes-for-current.md) once a second.
A validator that restarts while another is down may [wait 15 s](../bugs/consensus/rolled-back-disk.md) before it votes or answers.
`steady.json --validators 4 --cores 4 --shorten 30 --client shipped` ran alternately on one machine, and had a p99 of 440, 382 and 382 ms at `b06c467`, and of 398, 402 and 408 at `bf7edb6`.
After more fixes, on a busier host, it had 392, 416 and 412 at `b06c467`, and 610, 525 and 380 at `da85388`, whose two slow runs waited longest for the host's cores.
Those three also had a worse p99 in their warm-up, 478 to 1,205 ms against 404 to 458. On a quieter host it had 382, 418 and 374 at `b06c467`, and 382, 412 and 392 at `9e6b12e`.
Two later comparisons had 386, 370 and 380 against 382, 428 and 394 at `3afe6fc`, and 394, 374 and 372 against 382, 382 and 380 at `6164ac8`.
So the cost on a calm day is within the noise there, and up to 200 ms on a busy host. All these runs passed, and the first eighteen took 3.05 to 3.33 GiB.
Nothing has been measured with more validators, or under faults.

Virtual machines are noisy, and their network costs more CPU than a real one. So each run times one `crypto/ed25519`
verification as a yardstick. It took 46 to 54 µs on the rig, and up to 75 on other virtual machines, where all figures are worse.

## What the fixes cost besides

These costs fall outside a calm day, and few have been measured. Each link has the details.

| When | The cost |
|---|---|
| A validator restarts while another is down, and a quorum needs it | [15 s](../bugs/consensus/rolled-back-disk.md) without commits, admissions or reads of the newest state. One that stays up for the first second of the other's start has [as a rule been heard](../bugs/consensus/witness-missed-during-a-start.md). |
| No quorum is connected | [No node](../bugs/consensus/stale-node-passes-for-current.md) admits anything, or answers for the newest state. |
| A node returns | It [votes only after a sync](../bugs/consensus/vote-before-the-replay-is-synced.md) of its replay. A late lane can keep it [10 s behind for a minute](../bugs/history/copies-of-live-batches.md). After a slow snapshot it [prefers a replay](../bugs/history/snapshot-after-snapshot.md) for longer. |
| A retention is an age | History can be [twice as large](../bugs/history/clock-jump-prunes-receipts.md) after a replay or a backfill. |
| A peer's snapshot is slow, or it says so | History is [up to 1 GiB larger](../bugs/history/snapshot-outlasts-the-retention.md) than its retention. |
| An application is down everywhere | [A compaction](../bugs/history/history-grows-in-an-outage.md) at each step of pruning. A copy that cannot import, and has missed that application's last work for a whole retention, needs an archive. |
| An application has never answered | The first height [waits 20 s](../bugs/execution/dead-application-before-the-first-height.md) or until a block has a polka, and that application cannot be read until it has a root. |
| An application's commits stay slow | [Skipped heights](../bugs/execution/slow-commit-froze-an-application.md) cannot be read. |
| An application is on ABCI | [A pause for a restart](../../docs/use/abci.md#recovery) every 4,096 blocks or more: 0.25 s for a small SDK chain. Without snapshots, two to three times the disk. |
| Links stall for over 5 s | A lane [admits less](../bugs/lanes/lane-outruns-its-links.md) for up to 10 s afterwards, or 40 s at a round trip of 3 s. It always sends each validator a probe a second. |
| Many addresses flood one kind of read | [Everybody's reads of that kind](../bugs/api/new-addresses-get-past-the-budget.md) wait or are refused: two in three, at 40 new addresses a second. |
| A node has over 0.7 GiB alive | It [collects more often](../bugs/api/sent-replies-pile-up.md), and from 1.3 GiB on four times as often. |
| A height stays open for many rounds | A proposer that has named 64 MiB [orders nothing more](../bugs/consensus/failed-rounds-filled-the-disk.md) until it is decided. |
| Fresh keys flood with bundles | [Longer passes](../bugs/execution/floods-from-fresh-keys.md), and heavier bundles are refused with the flood's. |
| A node or an application starts | [A sync of each of its files](../bugs/node/moved-data-not-synced.md): 0.1 s, and 1.4 s more for 40,000 files. |
| A node with a `singles_only` application stops | [Up to 10 s more](../bugs/node/halt-hid-a-failed-sync.md). An ABCI application is started once more [if it stops badly](../bugs/node/halt-hid-a-failed-save.md), or [comes back without settled blocks](../bugs/abci/abci-crash-loop-never-saved.md). |
| An archive's application fails to read a table, or has lost `state/` | It [ends](../bugs/history/archive-retried-a-failed-read.md), or [does not start](../bugs/kit/lost-state-erased-the-archive.md), and stays down until that is mended. |
| An archive has a gap | [One more request of each peer](../bugs/history/backfill-ended-at-a-keepers-gap.md) at each attempt, whose reply has one more integer. |
| A follower passes bundles on | It [remembers up to 262,144](../bugs/api/follower-forgot-what-it-admitted.md), in about 25 MB, and refuses more as `OVERLOADED`. |
| A query names a height in an application's gap | [Up to 64 more queries](../bugs/api/pruned-named-a-skipped-height.md), or about 10 ms. |
| The reader of the log stalls | [Lines beyond 1 MiB are lost](../bugs/node/stalled-log-froze-a-node.md). |
| Honest nodes refuse a read in different words | The client [asks all of them](../bugs/history/liar-chose-the-refusal.md), in place of a third. |
| An ABCI application runs a block | [One more synced write](../bugs/abci/abci-half-a-block.md). A read of a busy one [waits for a megablock or two](../bugs/abci/abci-busy-unreadable.md). |
| A peer hangs, or fails to read, while others have pruned | An archive's snapshot [waits 10 to 24 minutes, or hours beside liars that take turns](../bugs/history/archive-skipped-at-a-failure.md), `status --wait` [ten to fifteen minutes, and the mend of a damaged height two](../bugs/history/backfill-and-mend-gave-up-on-a-keeper.md). |
| An upgrade changes results | [No named query](../bugs/execution/query-by-later-rules.md) is answered at the heights before it. A node that is behind [replays to its halt height](../bugs/abci/snapshot-past-halt-height.md), and takes no snapshot. An ABCI copy that has [missed work from before the halt](../bugs/abci/backlog-across-an-upgrade.md) stays down until it has a snapshot, its earlier program or `--backlog-from`. |
| An upgrade from an early build | There is [no way back, and its signer's record may count as lost](../../docs/run/operations.md#upgrading). It takes a halt, and `rules_from` on every node from then on. `config.toml` must have [two more keys](../bugs/node/cut-configuration-pruned-history.md) if it was written by hand. |

## 30,000 tx/s on 100 validators

| | Flags | p50 | p99 | Bundles' p99 | Worst application's p99 | Reads' p99 | CPU a transaction | Yardstick | Memory |
|---|---|---|---|---|---|---|---|---|---|
| **125 ms blocks, the default**, 5 minutes |  | 386 ms | **510 ms** | 505 ms | 510 ms | 169 ms | 44.8 µs | 48 µs | 3.0 GiB |
| One-second blocks, 5 minutes | `--block-interval 1s` | 905 ms | 1,450 ms | 1,440 ms | 1,450 ms | 129 ms | 31.7 µs | 46 µs | 3.5 GiB |
| `d95967d`: builds begin too late, 30 s | `--shorten 30` | 428 ms | 670 ms | 645 ms | | 189 ms | 50.5 µs | 53 µs | 3.1 GiB |
| `038b870`: no early builds, 250 ms blocks, 5 minutes | | 494 ms | 760 ms | 760 ms | 765 ms | 173 ms | 47.5 µs | 57 µs | 3.0 GiB |
| The first version, `09f6d9e`, one-second blocks, 60 s | `--shorten 60` | 1,000 ms | 1,570 ms | 1,560 ms | 1,570 ms | 140 ms | 36.9 µs | 48 µs | 3.2 GiB |
| The floor | | | 240 ms | | | | 16 µs | | |

![Latency over time](latency.svg)

CPU is the median validator's with all its applications, and memory the largest's. An earlier run with one-second blocks
(p99 1,480 ms) did not count, because five validators were not up in time. Short blocks cost two fifths more CPU than
one-second ones.

The floor for CPU is the cost of the parts alone. That for latency is six one-way trips, before any wait for a block.
A slow transaction's wait is made of about this, and slow machines add the rest:

| To the validator | Next batch | Spread and verify | Next cut | Build | Propose and vote | Back |
|---|---|---|---|---|---|---|
| 40 ms | up to 50 | 45 | up to 139 | 32 on average | 135 | 40 |

A height now takes little more than its three trips, so a much lower figure needs another consensus, or clients that
choose a validator near them. The workload's clients choose evenly. [The journal](../README.md) has each step.

## Higher rates

On the target rig: `workloads/steps60.json` and `steps75.json`, and steps of 20 s from `steps.json` for the older versions. A p99 leaves out the first 3 s of its step.
The row for 30,000 is from the table above. The steps of `09f6d9e` had the verdict "not run", because one validator left no record.

| Offered, tx/s | Held for | p50 | p99 | p99 of `038b870` or just before | p99 of `09f6d9e` | Stock CometBFT, executing nothing |
|---|---|---|---|---|---|---|
| 10,000 | | | | | | 2,600 ms, deciding 8,800 a second |
| 30,000 | 300 s | 386 ms | 510 ms | 760 ms | 1,570 ms | 22,000 ms, deciding 11,900 a second |
| 60,000 | 60 s | 448 ms | 710 ms | 1,950 ms | 1,940 ms | |
| 75,000 | 20 s, 10 s | 525, 545 ms | 1,340, 1,165 ms | 11,100 ms | 7,100 ms | |
| **82,500** | 20 s | 580 ms | **1,770 ms** | | | |
| 90,000 | 20 s | 655 ms | 2,050 ms | | | |
| 100,000 | 12 s | 705 ms | 2,260 ms | | | |

![p99 by rate](rates.svg)

**82,500 tx/s is the highest rate that held a 2 s p99, and only 20 s of it were measured.** Reads give way sooner: their p99 was 184 ms at 60,000,
398 and 530 at 75,000, and 1,100 at 82,500, where `steady.json` allows 500. At 100,000 the network kept up, on
2.3 of its 4 cores and 5.6 GiB, but missed the 2 s. A height then takes 293 ms, most of it building, and the tail is three times
the median; we suspect the slowest machines' turns, and did not confirm it. At `b6a6820`, whose builds began too late, 60,000 gave 1,280 ms
and 75,000 failed with 3,140. Stock CometBFT's figures come from a probe made before this project, which is not in this repository, and end at the decision, not at a receipt.

Where the node's own CPU goes at 30,000 tx/s, in a profile at `b6a6820` (`--profile`): transactions' signatures 47%, socket reads and
writes 16%, votes' signatures 6%, CometBFT's state machine 5%, the garbage collector 2%. The twelve applications add 30% to that.

## How cost grows

With the default interval, each validator on its own machine unless it says otherwise:

| Validators | tx/s, for | p50 | p99 | A height | CPU a transaction, in yardsticks | Cores | Memory | MB/s out, in |
|---|---|---|---|---|---|---|---|---|
| 4 | 30,000, 5 minutes | 330 ms | 430 ms | 125 ms | 1.02 | 1.4 | 2.9 GiB | 7.7, 6.2 |
| 4, with applications on 4 other machines, over TLS | 30,000, 60 s | 330 ms | 452 ms | 126 ms | 1.06 | 1.5 | 2.9 GiB | 13.9, 6.8 |
| 16 | 30,000, 60 s | 346 ms | 460 ms | 129 ms | 0.98 | 1.4 | 2.9 GiB | 7.1, 6.6 |
| 100 | 30,000, 5 minutes | 386 ms | 510 ms | 139 ms | 0.93 | 1.3 | 3.0 GiB | 9.0, 8.5 |
| 250 on 100 machines, 100,000 accounts (`29dec8a`) | 5,000, 25 s | 1,065 ms | **3,140 ms** | 490 ms | 2.2 | 0.6 | 1.7 GiB | 14.3, 12.6 |

A validator sends and receives every transaction once, about 6.2 MB/s each way at 30,000 tx/s, whatever their number. The busiest sends
14 to 22 MB/s, since clients also stream whole megablocks for their checks. What grows is messages: batches, reports, and two votes a height from everyone to everyone.

**250 validators broke no rule, and failed the 2 s limit**, and that for reads with 1,490 ms. Two or three shared each machine, a height took 1.2 rounds, and one request in twenty
needed a retry. Only 1 MB/s of that bandwidth is transactions. The rest is of the class that carries reports, and fits lane reports: at that commit, once
any validator complained of a lane, all told all what they held of it. [Polls](../decisions/polls.md) have replaced that.

### What breaks first at 1,000

On paper, from the costs at 100 validators, with seven heights a second:

| | Grows as | At 100 | At 1,000 |
|---|---|---|---|
| 1. What a proposer sends in its turn: a block with 100 bytes a precommit, and three times a cut of 35 bytes a lane, to everyone | n² | 2 MB | **200 MB**, or 1.6 s at 1 Gbit/s |
| 2. What a coming proposer sends while every lane is in doubt: 34 bytes a batch, 2,000 batches a second, to everyone | n | 7 MB/s | **68 MB/s** |
| 3. The batch period, which keeps a validator's batches to 2,000 messages a second | n | 50 ms | 500 ms, all of it latency |
| 4. Votes in CometBFT's one goroutine, at 31 µs each | n | 6 ms a height | 62 ms |
| 5. Checking and carrying votes, at about 70 µs each | n | 0.1 cores | 1 core |
| 6. Result reports | n | 2 MB/s | 20 MB/s |
| 7. A client's check of a certificate | n | 3 ms a height | 30 ms |

The proposer's uplink gives way first, and with it the [time that others wait](../../docs/design/rounds.md) for a proposal. Its polls add to that if many lanes are slow.
Proposals would have to be relayed in coded pieces, and precommits aggregated; then batches would need relays too. Transactions' signatures and execution do not grow at all.

## On one machine

4 validators with 4 cores each, 80 ms apart, old and new alternately:

```sh
go run ./cmd/trial run workloads/steady.json --validators 4 --cores 4 --shorten 45
```

| | p50, ms | p99, ms | CPU a transaction, µs | Yardstick, µs | Reads' p99, ms | Memory, MiB |
|---|---|---|---|---|---|---|
| `038b870` | 442, 426, 426 | 620, 615, 615 | 65.4, 60.2, 59.5 | 79, 76, 70 | 100, 96, 95 | 2,865, 2,852, 2,834 |
| `023723a` | 346, 346, 348 | **442, 440, 442** | 62.4, 61.4, 63.1 | 86, 69, 73 | 164, 164, 164 | 2,910, 2,903, 2,887 |
| `09f6d9e`, in an earlier series | | 1,580, 1,530, 1,590 | 60.3, 55.8, 59.0 | 78, 80, 80 | 99, 101, 116 | 3,100, 3,116, 3,098 |

A transaction costs 0.73 to 0.89 of one verification here, but 1.02 on the faster virtual machines above. **Reads got slower**: over 1% of them now take a second round trip.

With 10,000,000 accounts (`workloads/large.json --cores 4 --shorten 60`) the p99 was 515 ms, in 9.2 GiB at most, at 75 µs a transaction against
a yardstick of 74. A validator that was killed voted again after 3 s, on the others' reports. Latency was back to normal after about 25 s, when its applications had
loaded their state and caught up.

## A bad day

[`workloads/bad-day.json`](../../workloads/bad-day.json) and [`scattered.json`](../../workloads/scattered.json), with `--client shipped`. Each figure is a p99 in ms from one run, and a missed limit is in bold.
No run broke a rule, and the two at `322ba83` answered every request. **Both workloads fail on the target rig.**

The two columns for 100 validators are from one set of machines, which was a slow one: its yardstick was 57 to 59 µs, and a calm height took 190 ms at either commit, where other sets take 140 to 150.
The runs of `c808963` and of 28 validators had only the phases that have a figure.

| `bad-day.json` | Limit | 100 validators, `c808963` | 100 validators, `322ba83` | Its attempts a request | 28 validators, `11de21f`, yardstick 50 |
|---|---|---|---|---|---|
| `warmup` | | 2,090 | 720 | 1.03 | 440 |
| `shared`, bystanders | 700 | | **1,085** | 1.05 | |
| `local` | 800 | | **860** | 1.04 | 615 |
| `paused` | 800 | **2,150** | **1,030** | 1.03 | |
| `waking` | 800 | **1,070** | **2,620** | 1.09 | |
| `power` | 800 | **6,400** | **14,100** | 1.26 | |
| `rebooting` | 800 | **1,350** | **1,650** | 1.10 | |
| `slow_links` | 1,000 | | **1,800** | 1.14 | 995 |
| `together` | 1,000 | | **1,850** | 1.16 | 605 |
| `backlog`, after 8 s | 800 | | **1,470** | 1.27 | |
| `equivocate` | 1,500 | | 1,290 | 1.04 | |
| `withhold` | 1,500 | **24,300** | **5,100** | 1.18 | |
| `inject` | 1,500 | | **2,580** | 1.11 | 995 |
| `lie` | 1,500 | | **2,470** | 1.13 | 725 |
| `after`, after 10 s | 600 | | **1,095** | **1.103**, against 1.1 | |

| `scattered.json` | Limit | 100 validators, `322ba83` | Its attempts a request | 28 validators, `11de21f` |
|---|---|---|---|---|
| `warmup` | | 790 | 1.05 | 545 |
| `region` | 800 | 725 | 1.03 | |
| `return` | 800 | **1,055** | 1.07 | |
| `paused` | 800 | **890** | 1.03 | 630 |
| `waking` | 800 | **2,340** | 1.06 | 625 |
| `withhold` | 1,500 | **2,330** | 1.09 | 1,175 |
| `after` | | 1,065 | 1.04 | |

Withheld data and a paused third cost much less than they did. **The return of a third costs more**: `waking`, `power` and `rebooting` are all worse than at `c808963`.
The last of 33 woken validators was back after 22 s, against 28, where the goal is 7. [journal/runs/bad-day.md](bad-day.md) has what is known of the cause.

Lanes, proposers and catch-up have changed since. The two later runs had the slowest machines yet, with a yardstick of 67 to 71 µs, so **they show neither a gain nor a loss**. Both answered every request.

| `bad-day.json` | Limit | 100 validators, `59898a8` | 16 validators, `64f163c` |
|---|---|---|---|
| `warmup` | | 1,350 | 640 |
| `shared`, bystanders | 700 | | **755** |
| `local` | 800 | | 750 |
| `paused` | 800 | **2,070** | **805** |
| `waking` | 800 | **12,800** | **1,860** |
| `power` | 800 | **10,000** | 725 |
| `rebooting` | 800 | **6,650** | **1,880** |
| `slow_links` | 1,000 | | 1,000 |
| `together` | 1,000 | | 750 |
| `equivocate` | 1,500 | | 860 |
| `withhold` | 1,500 | **17,000** | **1,540** |
| `inject` | 1,500 | **19,000** | 795 |
| `lie` | 1,500 | **16,300** | 800 |
| `after`, the whole phase | | 2,260 | 925 |

With a third away or faulty, a quorum needs every other validator, so the slowest of 67 machines sets the pace. We suspect that it was past its capacity there, and have not shown it.
Among the 16, validators were back 12, 22 and 17.5 s after their three absences.

At `b6cadad`, on 16 four-core virtual machines with a yardstick of 57 to 60 µs, **none of these four passed**. None broke a rule, and all but the last answered every request.

| Workload | Client | p99, ms |
|---|---|---|
| `scattered.json` | even | `warmup` 690, `region` 605, `return` 645, `paused` **3,640**, `waking` 715, `withhold` **3,540** |
| `bad-day.json`, without `shared`, `local` and `equivocate` | even | `warmup` 3,020, `paused` **3,820**, `waking` **1,035**, `power` **1,600**, `rebooting` **2,160**, `slow_links` **2,780**, `together` **1,600**, `backlog` **4,440**, `withhold` **4,640**, `inject` **3,100**, `lie` **4,020**, `after` 535. Reads: `paused` **3,040**, `slow_links` **1,390**, `together` **1,090** |
| `overlap-quorum.json`, bystanders | shipped | `rising` 680, `overlap` **2,720**, `waking` 845, `after` 492, in 6.3 GiB. At `2f1fd08`, `overlap` had 13,000 and `waking` 3,000. |
| `overlap.json`, bystanders | shipped | `rising` **4,540**, `overlap` **54,000**, `waking` **26,000**, `after` **13,200**, in 6.7 GiB |

The even client waits 3 s before it leaves a silent validator, so it cannot meet the limits of `paused` and `withhold`. During that `bad-day.json`, other tenants took a third or more of the cores of nine machines at times.
`overlap.json` had the verdict "not run", because its three-core clients sent late under their retries. **It left 452 requests unanswered, and its last receipts still had a p99 of 4,480 ms.**
A height took 1.5 s in `overlap`, so the chain settled 30,000 of the 45,000 requests a second, and refused the rest again and again.

On one machine, with `--validators 7 --cores 3 --rate 10000`, `bad-day.json` passes, as it did before. These runs alternated, with a yardstick of 76 to 86 µs.

| | `c808963` | `b7bf6f4` |
|---|---|---|
| `warmup` | 370, 364, 366 | 366, 368, 368 |
| `local` | 665, 620, 570 | 500, 498, 510 |
| `paused` | 510, 436, 476 | 442, 434, 428 |
| `waking` | 378, 370, 370 | 446, 394, 400 |
| `power` | 570, 500, 476 | 464, 470, 468 |
| `slow_links` | 680, 650, 545 | 412, 406, 408 |
| `together` | 550, 570, 560 | 464, 448, 444 |
| `equivocate` | 745, 745, 680 | 420, 428, 444 |
| `withhold` | 885, 915, 995 | 660, 810, 710 |
| `inject` | 464, 444, 454 | 442, 438, 418 |
| `lie` | 376, 370, 368 | 418, 414, 515 |
| Seconds until the paused are back | 6, 5, 5.5 | 3.5, 3.5, 3.5 |

`waking` and `lie` are slower. The liars now give their true height, so clients no longer avoid them at once.

The calm p99 shows no change. On one machine, alternately, with `steady.json --validators 4 --cores 4 --shorten 30 --client shipped`:

| | p99, ms | Reads' p99, ms | CPU a transaction, µs | Yardstick, µs | Seconds that the cores waited for their host |
|---|---|---|---|---|---|
| `c808963` | 386, 372, 370 | 85, 85, 85 | 65.0, 60.9, 60.9 | 85, 78, 75 | |
| `96033c7` | 380, 374, 374 | 85, 85, 85 | 61.3, 63.5, 62.6 | 79, 71, 87 | |
| `c808963`, a later series | 454, 368, 540 | 85, 85, 89 | 67.7, 57.8, 67.0 | 88, 64, 91 | 95, 7, 751 |
| `363b407` | 376, 1,195, 515 | 85, 352, 89 | 62.0, 72.2, 78.4 | 83, 92, 91 | 2, 520, 529 |

In the later series other tenants took much of the host, so only the runs with 7 and 2 s of waiting compare well. The waits include the runs of `surge.json` below, which followed each of these.

## A surge of bundles

[`workloads/surge.json`](../../workloads/surge.json) with `--client shipped` offers 27,000 bundles a second in `frenzy`. The network now [refuses the surplus](../../docs/design/scheduling.md) and is well again within seconds,
where it used to collapse. **It still misses limits, and the goal of 22,000 bundles a second.** Times are in ms, and each column is one run.

| | Limit | 100 validators, `7a313e5` | 28 validators, `e9fae61` | 100 validators, `322ba83` |
|---|---|---|---|---|
| Yardstick, µs | | 48 | 50 | 59 |
| `busy`: payments' p99 | 600 | **840** | 545 | **925** |
| `frenzy`: bundles settled a second | | 11,073 | 15,818 | 7,748 |
| `frenzy`: a height | | 482 | 336 | 260 |
| `frenzy`: payments' p99 | 800 | **1,880** | **1,060** | **915** |
| `frenzy`: p99 of the bundles that were admitted | 2,000 | **7,650** | **2,330** | 1,980 |
| `after`, from 5 s on | 600 | met | met | **940** |

The last column has a shorter pace for the passes than the others, and the slow machines, whose calm p99 was 755 ms. There the 6,750 bundles a second of `busy` were already too many: 5,100 settled,
the rest were refused again and again, and **0.9% of that phase's requests never got an answer**. No payment was refused in any of these runs.

Bundles have since got a [rehearsal](../decisions/rehearsal.md), which has not run on the target rig. These runs are from one machine, alternately, with `--validators 4 --cores 4`:

| | Limit | `c808963` | `363b407` |
|---|---|---|---|
| Seconds that the cores waited for their host | | 95, 7, 751 | 2, 520, 529 |
| Yardstick, µs | | 74, 74, 90 | 71, 84, 82 |
| Verdict | | failed, failed, not run | **passed**, failed, failed |
| `busy`: payments' p99 | 600 | 446, 438, **1,830** | 394, **640**, 585 |
| `frenzy`: bundles settled a second | | | 17,526, 11,355, 8,369 |
| `frenzy`: a height | | 1,177, 1,026, 1,429 | 207, 248, 284 |
| `frenzy`: payments' p99 | 800 | **3,920**, **3,140**, **7,050** | 665, **930**, **1,760** |
| `frenzy`: p99 of the bundles that were admitted | 2,000 | **24,700**, **22,000**, **32,200** | 1,950, **2,880**, **7,750** |
| `after`, from 5 s on | 600 | **2,840**, **2,620**, **3,060** | 374, 480, 424 |
| Memory, GiB | 6 | 5.3, 5.1, 5.4 | 3.9, 3.8, 3.8 |

So it passes on a quiet host, narrowly, and on a busy one it levels off and recovers. It did the latter [on four virtual machines](#under-faults) too.

At 100,000 tx/s of `steady.json`, with `--capacity 160000`, those 28 validators settled 86,000 a second and had a p99 of 20 s. That was with the library's batch verifier, which [has since been taken out again](../decisions/own-less.md).
At `e7d14fc`, 8 validators on machines with a yardstick of about 70 µs had a p99 of 4.8 s at 60,000 tx/s, and settled 46,000 to 56,000 a second of 90,000. Their cores were full, half of them with signatures.

## Under faults

At `b6cadad`, on 4 validators at 30,000 tx/s, each on a four-core virtual machine, with one run of each workload. No run broke a rule.
As the workloads prescribe, many p99s in this section leave out their phase's first seconds.

| Workload | Yardstick, µs | Verdict | Some of its figures |
|---|---|---|---|
| `steady` with `--shorten 60` | 59 | passed | p99 555 ms, and 134 for reads |
| `spikes` | 58 | passed | bystanders' p99 640 ms in `shared` and 765 in `hang`; p99 760 ms in `local` |
| `hot` | 59 | passed | bundles' p99 476 ms in `one_pool`, 585 in `many_bundles` |
| `absence` with `--shorten 60` | 58 | passed | back 13.5 s after a minute away, and 19.5 s after a wipe, where older runs had 16 and 5 |
| `crashes` | 57 | passed | p99 775 ms with one down, 3,420 with one paused; back 8 s after a blackout |
| `overload` | 59 | passed | 76,000 receipts a second under a flood of 150,000, in 5.4 GiB, where an older run on other machines had 102,000 |
| `byzantine` | 58 | passed | p99 1,490 ms in `withhold`, 1,185 in `inject`, 3,420 in `lie` |
| `disagreement` | 62 | **failed** | **`rejoin_s` in `repair`**; p99 915 ms while a minority dissents; no receipt during a dispute |
| `surge` with `--client shipped` | 59 | **failed** | p99 in `busy` **955 ms** for payments and **1,015** for traders; in `frenzy` **1,070** for payments and **3,180** for admitted bundles, at 10,600 a second; 472 in `after` |

At `7e0e34d`, on one quiet machine with `--validators 4 --cores 4`, `disagreement` passed three times of three. So did `overload` at `c098231`, in up to 5.8 GiB.

Both failures were on the same machines, one of which lost its cores to other tenants: 22% of them over that `surge`, and 41 to 49% in `repair`.
`rejoin_s` asks that every validator stay within 2 heights of the newest, which is a quarter of a second. The dissenter was back after 3.5 s, but the starved validator, which had no fault, was 3 or 4 heights behind as the phase ended.
Neither workload has been run again on quiet machines.

The remaining runs are older than the [budget](../../docs/design/rounds.md) and the shipped client's routing. These are from the target rig at 30,000 tx/s, at `b6a6820`, each phase at full length after the warm-up (`--only warmup,PHASE`). All passed.
With its first seconds, `third_paused` had 4,520 ms.

| Workload | Phase | p99 | Its limit | Also |
|---|---|---|---|---|
| `spikes` | `shared`, bystanders | **1,960 ms** | 2,000 | exposed 3,120 ms; longest gap 2,488 ms of 2,800 |
| `spikes` | `local` | 895 ms | 3,000 | |
| `hot` | `one_pool` | 545 ms | 2,000 | bundles 540 ms |
| `crashes` | `few_down` | 620 ms | 2,500 | |
| `crashes` | `third_paused` | 3,540 ms | 5,000 | clients of a paused validator wait 3 s to retry |
| `overload` | `gateway` | 565 ms | 2,000 | no validator sent over 40 MB/s |
| `absence` | `wiped` | 585 ms | 2,500 | back 22 s after its restart, from a chain only 20 s old |

`shared` passed narrowly. A spike that begins after the proposer has run an application, and before the others have, costs a round.

On 16 four-core virtual machines, with the whole workload. They had 100,000 accounts, and ran with equal power
and with `--power-zipf 0.5`. `steady.json` fails on them at 90,000 tx/s (p99 2,660 ms), so 45,000 is over half of their highest rate.

| Workload | Validators, tx/s | Verdict | Some of its figures |
|---|---|---|---|
| `crashes` | 16, 45,000 | both passed | p99 590 and 600 ms with a few down, 3,660 and 3,400 with a third paused |
| `overload` | 16, 45,000 | both passed | 110,000 and 114,000 receipts a second under a flood of 225,000 |
| `byzantine` | 16, 45,000 | both passed | p99 5,650 and 5,850 ms in `withhold`, 4,180 and 4,280 in `inject` |

**`byzantine` at 45,000 failed before the last change to the lanes**, with 16,900 ms in `inject` and 12,800 in `lie`, against 8,000. Those machines were also much slower, with a yardstick
of 73 µs, and it has not been run on such machines since. [journal/decisions/probation.md](../decisions/probation.md) has every run.

Two long runs are from before early builds, on 4 validators at 30,000 tx/s:

| Workload | Verdict | Some of its figures |
|---|---|---|
| `absence` with `--rtt-ms 0 --block-interval 200ms --shorten 1600 --retention 4GiB` | passed | 7,973 heights missed, and voting after 3 s; 7.5 s after a wipe; the others' p99 318 ms |
| `replay` with `--block-interval 200ms --no-snapshots` | passed | 42 million transactions made up in 156 s, under load |

Over the 33 minutes of that `absence`, a validator's disk stayed between 4.5 and 5.0 GB from the eighth minute on. Rarer compactions may since have added
half a gigabyte for a busy application. Its memory was 2.7 to 3.0 GiB, and crept up by about 0.2 GiB over the run. The cause is not known;
[three slower runs](growth.md) found no growth in the node itself, and that of the applications levelled off.
