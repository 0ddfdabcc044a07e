# A return over slow links never ends at 50 ms heights

The simulation found it in 2 of roughly 390 worlds of whole nodes with 50 ms heights: seeds 125000744 and 125000936 of e79007be. Both had an absence beyond the retention, and then links of 1 s in the calm.
Two minutes later the validator's engine was at the tip, and its execution was still 155 heights behind.

**The cause had nothing to do with the links.** Each read of a charter's link rewrote its file and synced it. The simulation's oracle reads every link at every height, inside `history.Append`.
After a dozen amendments that took 100 to 150 ms a height on every node. So the chain ran exactly as fast as a node could apply heights, and one that was behind gained nothing. At 125 ms the chain had left it some slack for longer.
We traced only the first seed, with timers around each stage of a height, and then a dump of the goroutines.

A real node does not read its links at each height. But any client or peer could ask for one, and so make it sync at will, on the disk that its votes need.

**The mend.** Only the first read after a start syncs. `TestReadingALinkChangesNothingOnTheDisk` fails without it.

**Wrong guesses.** The first was that a replay trails by a few round trips, which are too many heights at 50 ms. The story had almost no requests in it. The second was a stall of Pebble's writes.

The first guess did lead to a real flaw. A replay asked its peers for every transcript, although the lanes had been sent it. With bundles in each height it thus stayed a round trip behind, and a validator votes only within 2 s.
It now takes them from the lanes: `TestAReplayAsksForNoTranscriptThatTheLanesHold`.

**Other counts of heights** that were too short at 50 ms, found by reading. A proposer was told the holdings from three heights before its turn, and it cuts two ahead, so its first cut had none and could not tell a tardy lane.
And a cut could take only 100 ms of traffic at capacity, where it had taken 250.
