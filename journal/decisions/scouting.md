# What a bundle costs its proposer

The rehearsal, which lost here, has [since been built another way](rehearsal.md) and won. The pace in a surge changed with it.

## The problem

The proposer's passes took about 60 µs a bundle on the target rig (100 four-core validators, 80 ms apart), and the next proposer cannot start until they end. That capped the network at 12,000 bundles a second.
Each leg ran five or six times, since a window takes the passes of its longest bundle and each pass ran all of it. Most of those runs only found out that a placeholder was wrong.

## Options

All figures are µs a bundle, from `go test ./internal/execute -run '^$' -bench`, with four real processes. The machine had more to do than it had cores, so compare only within a table. Its rows ran alternately.
"Crowd" is the bundles of `surge.json`. In "by price" the last leg fails or not by the pool's price.

**Scouting** was chosen. Until a bundle's legs have all been seen, it visits only the application of the next one. Then the window runs in full, and mostly settles in that one pass.

| `Crowd`, 10,000 bundles | Runs of a leg | Time, two runs |
|---|---|---|
| Before | 6.3 | 66, 73 |
| Scouting, and no allocation for each bundle | 3.0 | 43, 43 |
| That, with a window's bundles grouped by their number of legs | 2.35 | 32, 32 |

With the mends under wrong guesses it ran a leg 2.6 times, and took 22, 25 and 39 against 47, 49 and 61. Scouting the first window too made that 2.4 times. Traffic by price gains little: 169 ms for 1,800 bundles against 182.

**A rehearsal before the build** (`73710a4`). The next proposer scouts what is in its lanes while it waits, on a state that is two megablocks old. Before scouting, that had looked more than twice as fast.

| `Rehearsed`, medians of three | Unrehearsed | All rehearsed | The rehearsal itself |
|---|---|---|---|
| Crowd | 24 | 22 | 19 |
| By price | 63 | 63 | 16 |

Stale prices make the purses a little wrong, so each window takes three full passes where scouting on the true state needs one. On four validators about half of the settled bundles had been rehearsed,
and the passes were no faster in one noisy pair of runs. It lost: a tenth, and a fifth in its best run, for two thirds more work and a tie between the executor and the lanes.

**No passes at all** (`a35ab55`). Each leg runs once, in order, and is handed to its application through shared memory. The benchmark checks that the transcript is the same.

| `Steps`, the range of five runs | Passes | Sleeping between legs | Spinning between legs |
|---|---|---|---|
| Crowd, four applications | 20 to 27 | 72 to 97 | 10 to 79 |
| By price, two applications | 54 to 69 | 50 to 98 | 11 to 49 |

With a free core for the node and for each application, spinning is twice as fast on the crowd and five times by price, and no chain could slow it. Without, it is up to three times as slow, and took 470 in one run.
A validator has four cores for thirteen processes, and a surge is when they are busiest. It would also end the protocol's promise of any language, on any machine. It lost, but on much larger validators it would win.

## The pace in a surge

On the rig, with scouting and a pace of 150 ms, `frenzy` settled 11,073 bundles a second in heights of 482 ms, and payments had a p99 of 1,880. The passes took 209 ms, for two reasons.
The last window had 1,024 bundles at least, whatever time was left. And a cut lent the passes all of its own time, so that a long height made the next one long.
On 28 validators the same code settled 15,818 in heights of 336 ms, of which 157 were passes, and payments had 1,060. Their p99 is about three heights, so 800 ms needs passes of 90.
Both faults are mended, and above a busy megablock the pace is 82 ms. That trades bundles for the payments' wait.

The shorter pace has since run on a slow set of 100 machines. It held heights to 260 ms and payments to 915, but settled only 7,748 bundles a second in `frenzy`, and 5,100 of the 6,750 in `busy`.
So it may give up too many bundles on slow machines. It has not been compared with the longer pace on one set.

**The target of 22,000 a second on the rig is not met.** A bundle costs the loop from one build to the next about 39 µs there in the passes, and 13 to confirm. That allows about 19,000, even if a height had nothing else to do.

On 4 validators of 2 cores, on a shared machine, with `surge.json`'s `frenzy` cut to 20 s. Only the last row has those mends, with a pace of 112 ms.

| Code, and rate | Warmup's p99 | Bundles a second | Height | Payments' p99 | Crowd, answered | From 5 s after |
|---|---|---|---|---|---|---|
| Before the scheduler, 14,000 | 444 | 4,692 | 1,000 | 4,780 | 37,400 | 11,200 |
| The same | 400 | 3,170 | 1,111 | 3,900 | 38,800 | 15,100 |
| With scouting, 14,000 | 466 | 4,648 | 392 | 1,470 | 3,580 | 430 |
| The same, with the machine at its quietest | 380 | 12,233 | 198 | 680 | 750 | 374 |
| The same, with the machine at its busiest | 1,175 | 2,187 | 526 | 3,160 | 12,050 | 835 |
| With scouting, 22,000 | 494 | 11,880 | 328 | 980 | 2,820 | 430 |
| With those last changes, 14,000 | 458 | 7,076 | 290 | 995 | 3,040 | 484 |

Times are in ms, and each row is one run. No payment was refused with the scheduler.

## Wrong guesses

**We scouted only up to the next leg.** But a later leg in the same application may change what the next bundle's first leg returns, and then every guess was wrong. A visit now has all the bundle's legs there, which costs a seventh more.

**Scouting broke the promise that each pass gets one more leg of the first bundle right.** A long bundle with a stale guess sat out the others' scouting, and its lap ended. The first bundle now always runs in full.

**The lines with the oldest first got a turn only in every other height,** since a height in a surge has only three or four. In a model of three times too many bundles the p99 wait was up to 9 heights. With half of the time it is 5.
And with the short pace, on a machine so busy that the first turn took all of it, they got none: the crowd's p99 was 19.7 s. They are now owed one turn at every height.
