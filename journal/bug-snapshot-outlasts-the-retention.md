# A node whose snapshot takes longer than its peers keep a height never catches up

**How it showed.** The simulation's worlds that prune were given slow links, and their retention of a second or so was left as it was. Of seven that failed we read four, all at a trip of up to 1 s.
In each the distant node began a snapshot every 3 to 8 s for minutes, and finished none.

**Cause.** A snapshot is a window of heights, each of which is asked for by itself, and then a replay from its top. Peers do not know that one is under way, and prune as ever. It fails as soon as one of its heights is gone.

Peers keep a window and the window below it whatever their retention, so with the defaults a snapshot has a minute at least. With the default retention of 50 GiB it has hours.

**Still open.** `TestASnapshotThatOutlastsThePeersRetentionArrives` is expected to fail. A fix is possible, and none was built: peers could hold their heights for a node that is restoring, for a bounded time.
That is a new promise in the protocol, and lets a faulty peer keep history above its retention.

**The simulation** stays clear of this case: a world with slow links keeps its history for 30 more of their trips.

At first that held only for a retention by age. One by bytes shrank to the least, 8 heights, at the first pruning, and a seed failed now and then. Memtables are not scaled there, so Pebble's log had grown to the whole retention by then,
and since it is recycled it never shrank. Those worlds now flush their history about twice a second, and 47 of 47 pass. Over half of their prunings leave 25 trips or more, and 3% leave under 10. In the product those logs are some tens of megabytes.
