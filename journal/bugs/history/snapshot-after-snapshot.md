# On a slow link a node took one snapshot after another, and never arrived

**How it showed.** The simulation drew no slow or thin link, and no low serving rate, in a world that prunes. With those drawn, and made common, 5 of 93 such worlds failed.
In the three that we read, a node at a round trip of up to 2 s restored its state every 7 to 10 s, for minutes, and replayed nothing between.

**Found by.** The simulation, once its worlds that prune were given slow links.

**Cause.** A snapshot is chosen whenever the replay would be long. But the chain moves on while it comes, and that much was long enough for the next. The simulation has a lower threshold than the product,
where it takes a snapshot that lasts longer than a window, and either a gigabyte of traffic meanwhile or peers that exaggerate.

**Fix.** A node notes how far behind its last snapshot left it, and chooses another only when it is twice as far behind. A snapshot that it must take is not affected.

**Tests.** `TestASnapshotIsNotFollowedByOneThatGainsNothing`, and the simulation, whose summary counts the snapshots that came over such links.

**Cost.** After a snapshot that was slow, a node prefers a replay for twice as many heights, until its next snapshot or restart.

## The draw

With nothing else changed, 6 of 188 such worlds failed, all on slow links. The peers kept a height for a second, and a round trip took one or two. That is [a bug of its own](snapshot-outlasts-the-retention.md).
The product keeps a window of heights whatever the retention, which by default is a minute. So a world that prunes now draws its slow links at the start, and its retention is longer by 30 of their trips.
At the end of the storm one node stays away for longer than that, and the slow links are then those of a node that is away. Worlds without slow links keep the short retention, thin links or not.
