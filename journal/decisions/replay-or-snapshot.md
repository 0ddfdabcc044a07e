# Replay or snapshot

Time is no longer all that decides: no import [skips results that only a replay can make](../bugs/history/snapshot-skipped-results.md). After a minute [one peer's word](../bugs/history/remedy-for-lost-data.md) that a height is pruned is enough,
and a slow request now [goes to an idle peer](../bugs/history/catch-up-patience.md). The rest stands.

## The problem

A validator that was away for two hours has missed 216 million transactions, and must vote again within two minutes.
One that was away for ten seconds should not lose its receipts. The node has to choose by itself, on the word of
peers that may lie.

## Figures

All from one shared, busy machine, one run each.

`BenchmarkCatchUp` times the node's own part, from three peers over real sockets and disks: fetch, check, order, write
history. No application runs and no core limit applies. The round trip is a delay before each call. The window is 60.

| Gap | Replay, 0 ms | Replay, 80 ms | The node's snapshot, 0 ms | 80 ms |
|---|---|---|---|---|
| 100 heights of 30,000 | 4.4 s, 680,000 tx/s | 4.5 s, 664,000 tx/s | 1.4 s | 2.1 s |
| 500 heights of 6,000 | 5.1 s, 583,000 tx/s | 6.2 s, 487,000 tx/s | 0.3 s | 1.0 s |
| 2,000 empty heights | 0.4 s | 5.3 s | 0.02 s | 0.8 s |

Short heights made both ways wait on round trips: at 125 ms a window is 480 heights. With 1,000 heights of 3,750 and that window, at 80 ms,
fetching 64 heights ahead instead of 32 took a replay from 625,000 to 877,000 tx/s, and 48 at once instead of 16 took the snapshot from 6.1 to 2.8 s.

Whole validators are slower. Four of them, on 4 cores each with their twelve applications, 1,000,000 accounts, 200 ms
blocks, no delay, and 30,000 tx/s going on:

| Trouble | Way | Votes again after |
|---|---|---|
| Killed for 100 s: 496 heights, 3 million transactions | replay | 15.5 s |
| Disk wiped at about height 860 | snapshot | 8.5 s |

[The speed of a replay](replay-speed.md) has later figures, on full megablocks with the applications.

Of the snapshot, the node's state took 1.9 s, and the three large applications 5.1 to 5.4 s side by side.

So a whole validator gained on the chain at about 200,000 transactions a second, restart included, while it also
checked the signatures of the live traffic. At that pace two hours take 18 minutes. A snapshot costs the same whatever
the gap. The two meet at about a minute's absence.

## The choice

A snapshot is taken when a replay would last over 20 s, reckoned at 50 MiB a second and 2 ms a height. That is a little
over two minutes of Tidewater's traffic. It is later than the break-even on purpose, since a replay leaves the receipts
and after a snapshot they must be [fetched](backfill.md). Within a window of the tip it is never chosen: it brings a window of records anyway.

Heights alone would not do. By the first table 2,000 empty ones are quicker than 100 full ones. So three peers are
asked for the bytes, and the median counts. Each application makes the same choice later, from local history.

The 20 s assume a state like Tidewater's. The size of the state is not asked for, so one that is many times larger
will take some snapshots that a replay would have beaten.

## Peers that lie or stall

- **Each piece verifies alone**, so it can come from any peer and a false one names its sender. At first only the
  window as a whole was checked, against the newest root. That left each record's link to the one before unchecked, and
  a forged link would have stopped the node at a later restart. Each record now comes with its own certificate.
- **A timeout does not find a staller.** On a slow link of our own it would drop every honest peer. A slow request also
  goes to a second peer, and the first has stalled only if the second wins.
- **"Pruned" is believed from over a third of the power.** If it took all of them, one that always says "not
  yet" would keep a node from its snapshot for ever.
- **The three peers of the survey must differ.** As first written, a quick liar could be asked twice and make the median.
- **No snapshot by choice over heights that the node's own engine holds.** [The simulation](simulation.md) had every application down everywhere, so that nothing synced history,
  and then cut all power. Each validator could have replayed the lost heights from its own certificates and batches. But the one peer in reach called them pruned, so all took a snapshot,
  and no application could ever be brought back.
- **A lease is its importer's.** An application keeps four heights for exports. At first the least recently used gave way, so one peer
  could end every other's import by asking for four heights. Each peer now has one lease, which nobody else can end. Four hostile peers can
  still take all four, and more leases would let them take memory instead. [A landmark](catchup-sharing.md#leases-and-landmarks) is the way round them.

## What a crash costs

The node's state is installed in one write, and is fetched again after a crash: a few seconds were not worth a staging
area. Applications keep their chunks, and history keeps the height that each was heading for.
