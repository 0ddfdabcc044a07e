# A quarter of a million a second on 100 machines

## The question

Do 100 validators of eight cores settle 250,000 transactions a second within 600 ms, and if not, what gives way first: the doors, the lanes, the build, the voters' execution or the disk?
One machine cannot tell. Its 32 cores carry four validators and no more at such a rate, so each has three peers in place of 99, and no quorum has a tail.

The smallest cluster that answers it is that of [the first table](where-the-time-goes.md): 100 validators of eight cores in four regions, and eight generators. It runs `quarter-million.json` once, with profiles of eight validators.

## The first answer

**They did not: the network settled 208,000 a second, and its queue grew until the typical wait was 5 s.** The serial path gave way first, with only 5.1 of eight cores busy.

This is one run of 6fe4d6a9 at an interval of 125 ms, for 119 core-hours, on quiet hosts with a yardstick of 65 µs. `trial` found no wrong answer. It calls the run "not run", since its generators fell behind under the backlog and it could not audit every validator.

| In the phase `peak` | Measured | Needed |
|---|---|---|
| Settled, a second | 208,000 | 250,000 |
| A height | 580 ms | about 150 |
| Its build, for each transaction | 4.1 µs | about 2 |
| Half, 90% and all had applied it, after the build began | 1.2, 3.5 and 30 s | |
| CPU for each transaction, node and applications | 15.7 and 8.6 µs | under 25 together |
| Attempts a request | 2.2 | |

The node's CPU went to signatures (15%), writing files (11%), reading from peers (10%), Go's maps (10%), Pebble's compactions (9%) and the collector (7%).
The doors took the network's speed for 325,000 a second, since they measured cores and not the serial path, and so let 4 s of work queue.
