# A node whose snapshot takes longer than its peers keep a height never catches up

**How it showed.** The simulation's worlds that prune were given slow links, and their retention of a second or so was left as it was. Of seven that failed we read four, all at a trip of up to 1 s.
In each the distant node began a snapshot every 3 to 8 s for minutes, and finished none.

It showed again in seed 9308840, although the retention was by then 30 trips longer. An application had been down for 530 heights, whose work waited, so a snapshot took about 30 s. Each one failed at its last heights.

**Found by.** The simulation, once its worlds that prune were given slow links, and again in seed 9308840.

**Cause.** A snapshot is a window of heights and all those whose work waits, each of which is asked for by itself, and then a replay from its top. Peers did not know that one was under way, and pruned as ever. It failed as soon as one of its heights was gone.

**Fix.** A node whose snapshot has taken a second asks every validator in reach to hold its height, and then the height that its replay has come to, until it is within a window of the tip. A hold lasts a minute unless it is renewed.
One that comes too late holds what is left, for the next attempt. The bounds do not depend on the askers: pruning lags by at most 1 GiB and ten minutes of heights, and not at all on a disk that is nearly full.
Each hold is judged by itself, so a faulty peer cannot spoil another's.

**Tests.** `TestASnapshotThatOutlastsThePeersRetentionArrives` and `TestPeersHoldHeightsOnlyWithinBounds` fail if pruning ignores holds. The first used to have the peers prune at the first request. They now prune once they have been asked to hold, and again before the replay.
With the history of seed 9308840 kept the same up to its first slow snapshot, that snapshot arrives, and the seed passes.

**Cost.** A new kind of request, which an earlier release refuses, and so prunes as before. A catching-up node makes one small call a second to each validator. A faulty peer can keep history at those bounds for good.

**The bounds were too tight** (K17). A snapshot during which the chain outran them started again, and so did the next. At full load 1 GiB is two and a half minutes.
They are there so that a faulty peer fills no disk, so they now go by the disk: a quarter of the free space, or 1 GiB if that is more, for any time. With 100 GB free that is an hour of full load.
A faulty peer can keep history so far beyond its retention, also one by age. `TestASnapshotThatOutlastsThePeersHoldsArrives` passes. A snapshot that outlasts even that stays a limit of a finite disk.

**Late replies.** A hold was at first renewed only once its last request was answered, so it lapsed where that reply was behind pages for a minute. The next request now goes after 20 s without a reply,
and the old call stays open, since it may be waiting for its turn. That takes up to 24 of the 64 calls to a peer whose replies take eight minutes. `TestAHoldIsRenewedWhileItsRepliesAreLate` shows it.

**The simulation** still gives a world with slow links a retention that is longer by 30 of their trips. As a trial that was taken away, and every world that prunes given slow links: 117 aging and 23 filling ones all passed. Without the fix, one of the first 24 aging ones failed.

At first the 30 trips held only for a retention by age. One by bytes shrank to the least, 8 heights, at the first pruning, and a seed failed now and then. Memtables are not scaled there, so Pebble's log had grown to the whole retention by then,
and since it is recycled it never shrank. Those worlds now flush their history about twice a second, and 47 of 47 pass. Over half of their prunings leave 25 trips or more, and 3% leave under 10. In the product those logs are some tens of megabytes.
