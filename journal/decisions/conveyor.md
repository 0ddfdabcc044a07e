# More bundles through one pool

[docs/design/scheduling.md](../../docs/design/scheduling.md) has the rules.

## The problem

With terms, a height's build follows the last without a trip between, and the build became the limit. On 4 validators of 6 cores (yardstick 87 to 93), `pool.json` settled 15,077 bundles a second of 30,000, and `price.json` 7,590 of 20,000.
A bundle took 34 µs in the passes and 16 to confirm, and 94 and 14 where prices move.

The plan was [a conveyor](conveyor-pieces.patch): pieces of 512 bundles, with scouts, the next piece, the front piece and the voters all at work at once. Its prototype, on `be37683`, took `pool.json` from 14,000 to 19,000 up to 19,000 to 34,000.
But it knew nothing of turns or deadlines, and failed five of their tests.

Before putting it under the scheduler we logged every call of a build. **A call took about 1 ms, and an item only 3 to 4 µs.** A height of 1,500 bundles made 16 passes, and 67 where prices move, nearly all of a few hundred items.
Every height began again with a window of 512, each window scouted for itself, and a lap of eight passes was one too few for five legs that carry a price. So windows shrank, and the passes multiplied.
Small pieces hide that fixed cost by overlapping, and need idle cores for it. Large windows do not pay it.

## What was built

Two of the conveyor's three ideas, without its pieces.

1. **The scouts run all the time.** Within a term the next height's rehearsal begins beside this one's passes, and a bundle that waits keeps its guess.
2. **The last try is the execution.** The version on which the passes end is sealed while the node still checks its transcript, and the step that asks for those items takes it.
3. **The first window follows the height below,** so that a steady flow is one window.
4. **A bundle settles a pass sooner** if only its last result was guessed wrong, since no leg starts from that.

`BenchmarkBuild -txs 1500` before and `-txs 3000` after, which has no rehearsal, on a crowded machine. Times are µs a bundle, and each figure is one run.

| | Passes | In the passes | To confirm | The applications' CPU |
|---|---|---|---|---|
| `pool`, before | 16 | 33, 36 | 11, 14 | 55, 57 |
| With 2 to 4 | 6 | 28 | 4.2 | 33 |
| `price`, before | 67 | 86, 91 | 10, 12 | 105, 108 |
| With 2 to 4 | 8 | 27 | 4.1 | 35 |

The column of confirmations is change 2 by itself. Changes 3 and 4 were not timed apart. On the real network, with phases cut to 12 s, one run each:

| Bundles a second | `pool.json` | `price.json` |
|---|---|---|
| Before (yardstick 87 to 93) | 15,077 | 7,590 |
| Changes 1 to 4 (83 to 89) | 22,928 | 15,436 |
| That, with one pace for the whole build, and no reading of lines that are done (78, 79; 15 s) | 26,640 | 19,955 |

After changes 1 to 4 the heights were full with time to spare: the pace still took 5 µs a leg for a confirmation that had shrunk to 2. And the pool's applications counted as slow after 50 ms of honest work, which broke up the window.

**Rules that went:** the stragglers' own turn with its three thresholds, and the ban on rehearsing under a deep backlog. **Rules that came:** the size of the first window, and when legs must run again. So the scheduler is shorter, but has about as many rules as before.

## Wrong guesses

- **Running the legs again was also the voters' head start.** Without it, 268 legs of 1 ms each outlasted a voter's patience, and the round failed. So only quick legs are kept, and their time still counts toward that patience.
- **Voters now show on the path.** Verifying took 6 to 8 ms, and takes about 20, since the proposal no longer waits for the proposer's second run. Sending each window as it settles would hide that, as the prototype did.
- **We first excused every item of a call from making its application slow.** A chain's wasted passes then never did, and a height took 116 ms for nothing. Only what settles is excused.
- **A first window of all that a full height had run** overshot the pace, before any turn had measured the speed. Above a full height it is a half. A quarter or an eighth settled 12 and 20% less in the model, and the oldest waited as long.

## Outcomes that turn on the price

Here a late leg's failure undoes a swap, which moves the price for all behind it. The proposer is free to choose the order, so we tried [three orders](conveyor-reordering.patch), each applied whenever a pass has changed an outcome.
`BenchmarkBundles/fails-by-price/passes`, 1,800 bundles, three runs each. Each row drew its own bundles, and the machine was crowded, so go by the passes.

| Order | Passes | ms | Rejected |
|---|---|---|---|
| **As they stand** | 34, 31, 31 | 87, 143, 107 | 659 |
| Guessed rejections first: they change nothing, so all should settle at once | 115, 110, 108 | 332, 303, 332 | 597 |
| Guessed rejections last | 40, 40, 40 | 191, 146, 163 | 644 |
| Those whose outcome has just changed last | 34, 38, 36 | 132, 164, 136 | 666 |

All lose. A bundle that is moved meets another price, which spoils the guess that it was moved for. Left in place, the guesses converge, since each correction moves the price less than the one before.
Such traffic still settles only 13,000 to 20,000 a second of build. What would end that is a limit checked in the swap's own leg, where the exchange undoes it unasked, and which `swap` offers already.

## One seal a height

A height seals after its segments and again after its legs. [Leaving out the first](conveyor-one-seal.patch) gains nothing. `BenchmarkBuild -txs 15000`, side by side on a crowded machine, in µs a transaction:

| | The applications' CPU | Passes and confirmation | The build |
|---|---|---|---|
| **Two seals** | 11.8, 12.6, 12.1 | 2.2, 1.9, 2.1 | 5.4, 4.7, 5.2 |
| One | 11.9, 12.4, 12.1 | 2.4, 2.2, 2.4 | 5.8, 5.3, 5.3 |

Legs and singles share little but the top of the trie. And the first seal runs beside the passes, where the only one would come after them. Reports of a segment need its root too.
