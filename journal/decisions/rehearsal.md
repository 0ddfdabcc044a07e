# Taking the scouting out of the build

[docs/design/scheduling.md](../../docs/design/scheduling.md#the-rehearsal) has the rules.

## The problem

On a slow set of 100 machines only 5,100 of the 6,750 bundles a second of `surge.json`'s `busy` settled, with half the cores idle. The rest were refused again and again, and 0.9% of the requests lost the door's lot at every try.
The proposers' own timings said why. Their passes took 46 ms for 350 bundles, 92 for 1,320 and 96 for 2,000. So much of the time did not follow the bundles.

We logged every call of a real network. **A call with a single item took 1 to 25 ms**, where the benchmark takes a fraction of one. A build begins just as twelve applications run and hash their segments and the height below is committed,
so the cores are idle on average and crowded then. A height made 14 to 25 such passes one after another, five of every six only to scout, and the short pace of a surge left time for little else.

## Options

4 validators of 3 cores, 80 ms apart, `--client shipped`, with `frenzy` cut to 15 s and `--rate 20000`, which offers 18,000 bundles a second. One run each, on a shared machine.

| | Yardstick | Bundles a second | Refused | Passes, ms a height | Crowd's p99 | CPU µs a transaction |
|---|---|---|---|---|---|---|
| Before | 63 | 13,390 | 57,600 | 90 | 1,620 | 57 |
| One turn scouts for all windows, and a pace of 150 ms | 58 | 14,853 | 37,217 | 91 | 1,720 | 53 |
| **That, and a rehearsal** | 56 | 17,572 | 0 | 50 | 690 | 51 |

A rehearsed height takes 4 to 7 passes. [The first rehearsal](scouting.md) had gained nothing on a real network, and neither had our first two tries now. Two things made the difference.

- **A window waits for its last straggler.** Five bundles that came too late cost a window of a thousand all its scouting passes. They are now scouted together, once.
  That turn at first took up to 1,500, and so made a backlog of slow legs drain a third more slowly: a window that scouts for itself need not call an application again whose items stay the same. It now takes 512 at most.
  It also ended early only if one application had become slow. In the model, 60 late bundles a height with 0.4 ms in each of four applications then took the whole pace, and 1,024 of 3,600 others settled in six heights.
  It now stops after 50 ms in all, and all 3,600 settle. With late legs that overrun a call the rehearsal still does harm: 1,928 settled at worst, and 3,096 without it.
- **The rehearsal's window slides.** Each pass takes in what has arrived, so all applications have work in it, and the build takes over half-finished guesses and waits for nothing.

**Where prices move it gains less.** A guess from an old state then has the wrong amounts, and only the passes can mend those. These are ms in the build for about 2,000 bundles, as medians of three alternate runs of `go test ./internal/execute -run '^$' -bench 'Crowd|Bundles'`.
The rehearsal there runs them in reverse, so every price is wrong, and nothing else wants the cores.

| Traffic | Unrehearsed | Rehearsed | The rehearsal itself |
|---|---|---|---|
| The crowd's shapes, in shallow pools | 41, in 21 passes | 27, in 11 | 18 |
| Large swaps, and none fails | 21, in 12 | 27, in 6 | 26 |
| A fifth fail in the last leg | 47, in 18 | 32, in 9 | 26 |
| The last leg fails by the pool's price | 95, in 34 | 97, in 36 | 27 |

So traffic by price gains nothing. The pools of `surge.json` are so deep that its prices hardly move, and **the figures for real networks here are the rehearsal's best case.**

## Under a deep backlog

Much of what a height runs in a surge is what the one below has left, and that is known late. So at first (`90f609c`) the rehearsal also scouted all that the height below might leave.
On 8 slow four-core machines (yardstick 71), with the whole of `surge.json`, one run each:

| | `busy`: settled a second | Never answered | `frenzy`: settled a second | A height, ms |
|---|---|---|---|---|
| Before | 5,259 | 17,055 | 6,252 | 274 |
| With that rehearsal | 6,664 | 0 | 7,763 | 396 |

So it mended `busy`, and made `frenzy` slower for payments, whose p99 was 1,510 ms. A log of our own network showed 10,000 bundles rehearsed for 4,000 that ran, and half of the windows still scouted for themselves.
That work took the cores from the validator that the chain was waiting for. These are builds under `--rate 28000`, on 4 validators of 3 cores:

| | Bundles a second | A build, ms |
|---|---|---|
| No rehearsal | 12,804, 14,475 and 8,021 | 145, 137 and 206 |
| All that may be left is rehearsed | 12,968, 15,722 and 13,116 | 156, 159 and 166 |
| That, but it stops when the segments begin | 14,066 | 161 |
| Only what is known to be left | 14,991 | 156 |
| **That, and nothing under a deep backlog** | 15,111 and 9,988 | 140 and 173 |

The machine's noise is as large as the differences, so we chose the last for wasting least. Windows that pass over unscouted bundles were tried too, and settled 15,440 against 15,646.
**Far past its capacity the network therefore settles little more than before.** The gain is in how much it takes before the door narrows.
Even that is unsure near the edge: under `--rate 20000`, one run with this last rule settled 14,767 a second, where 17,529 had settled without it. A network that has once fallen behind may stay at the lower speed.

## The pace

A surge had a pace of its own, 82 ms of passes. That was too short where each pass is slow. With a rehearsal it would be too long, since confirming 10,000 bundles takes longer than finding them.
So one pace now covers both, at 5 µs a leg. With 150 ms and `--rate 28000`, 18,708 bundles settled a second where 12,804 had, but the payments' p99 was 955 ms where it had been 825.
It is therefore 120 ms. A slow proposer gets about 90 ms of passes, and a quick one stops near 4,500 bundles.
We first measured the confirmation by the pass that settled them. But that pass calls no application whose items have not changed, and may take no time at all.

In a model of a surge with 2% of chained bundles, 1,416 of 4,000 settle a height where 1,282 did, and the passes take 133 ms where they took 105.

## The door

Under `--rate 28000` the backlog swung between none and three heights' worth. What a gate admits shows two or three heights later, so widening by half at each height overshot. A deep backlog outruns the rehearsal, and then less settles.
In a model whose heights settle 240 to 560 bundles, with two heights from the door to a cut:

| Offered | Before: settled, and the p95 of what waits | Narrow at one height's worth, drain in six, widen by a quarter |
|---|---|---|
| 440 | 386, 764 | 388, 566 |
| 800 | 376, 1,633 | 384, 870 |
| 1,600 | 378, 1,447 | 385, 847 |

We widen by three tenths, since a quarter took over twelve heights to open after a tenfold surge. And we drain in four heights as before, since the model does not know that a deep backlog settles more slowly.
The p95s are then 639, 1,264 and 977. If one proposer in three lies, 19% are refused where 15% were, and if one in four does, 4% as before.

**Not built: a lot that favours those who have waited.** The door knows a bundle's age only by its expiry, which the sender chooses, so the favour would be free for the asking.
A ticket in the refusal would do, and needs a secret that all nodes share. While more are offered than settle, some clients still run out of tries.

## After a stall

4 validators of 2 cores took 12,000 tx/s, a fifth of them bundles, and half were paused for 15 s. Six seconds after they woke, 3,752 and 3,181 requests were unanswered in two runs, which is normal.
With `c808963`, from before the scheduler, 24,544 were in one run. The door refused nothing. Those two runs still rehearsed under a deep backlog. One without had 4,350.

## The transcript

It has 58 bytes a bundle, so at 5,000 bundles a proposer sent 29 MB to its 99 peers while the chain waited. With 5,300 bundles, a height on 100 validators took 145 ms more than its build, and 75 on 28.

| For 5,000 bundles, 289 kB | Packed | Packing and unpacking |
|---|---|---|
| **Snappy** | 76 kB | 0.3 and 0.2 ms |
| Deflate | 57 kB | 1.4 and 0.8 ms |
| Zstandard | 49 kB | 0.9 and 0.2 ms |

Snappy has no state to keep or to bound. Only the message is packed, so no hash depends on a compressor. What this gains on 100 validators has not been measured.

Packing at first let any validator spend the others' CPU: a message of 1 MB that unpacks to 8 took 11 ms, so a link of 1 Gbit/s kept more than a core busy. Peers now share 16 MB a second.
One that owes is made to wait, not dropped, since every voter would then fetch an honest proposer's transcript from it.
While a third of 100 flooded, that held up the link of a proposer who published again for 2 s a packed megabyte. So each validator may now save up 8 MB of its share, for which it does not wait.

## What is left

Confirming now takes as long as the passes: about 9 µs a bundle, of which the node's own rules are under 2. The rest is the applications' run and their hashing, which the next proposer needs too.
To hide it, voters would have to run each window as it settles.
