# The roofline, and what has moved it

**Problem.** At `be37683` a transaction cost a validator 38 µs against a floor of 12, and a height's serial build 3.7 µs against 1. This entry follows each row until it is within twice its floor.

## CPU

µs a transaction of `steady.json`, profiled at `be37683` on a validator without clients (yardstick 62 to 78). A floor is `BenchmarkFloor` times a count, or an estimate where marked with ~.

| Part | Measured | Floor | The floor is | Since then |
|---|---|---|---|---|
| Signatures | 13.4 | 5.9 | hints, in groups of 2,048 | [signatures.md](signatures.md) |
| SHA-256 | 0.7 | 0.6 | ID, batch, fingerprint, results | within twice |
| Disk | 1.4 | 0.3 | synced appends of 318 KB | |
| TLS and network | 0.5 | 0.2 | once in, once out | |
| Calls to applications, both sides | 3.3 | 0.4 | 10,000 items a call | |
| The node's allocation | 1.0 | 0.1 | one allocation | |
| Lanes, rules, executor | 2.8 | ~0.5 | | |
| Execution | 3.2 | 1.5 | 1.35 a leg | |
| The trie | 3.3 | 2.0 | 3,000 singles a seal | within twice |
| The applications' collector and saving | 3.1 | ~0.3 | | 1.1 less, below |
| Go's scheduler, votes, fresh pages | 5.5 | 0 | | |

### The applications' rows

These are the means of two validators after [the second look](application-cpu.md), with events on. They sum to 12.7 against a floor of 4, and only the first two are within twice theirs.

| Part | Measured | Floor | Why it stays there |
|---|---|---|---|
| Execution | 2.5 | 1.5 | |
| The trie | 3.2 | 2.0 | |
| Saves and commits | 2.8 | ~0.3 | The floor left out the log by which past heights are proved, which takes about half. The rest compares two trees whose nodes have left the cache, and writes tables. A large gain needs another stored format, or longer replays. |
| Calls, the applications' side | 1.2 | 0.2 | The floor has 10,000 items a call. Twelve applications and seven heights a second make it about 100. |
| Go's scheduler and its monitor thread | 1.5 | 0 | Each call wakes an idle process and several of its threads. Only fewer processes would end that, and they are what isolates applications. |
| The collector and fresh pages | 0.8 | 0 | A larger heap trades one for the other. Past heights stay in memory for 10 to 30 s, so that long a run still takes fresh pages. |
| Queries, and the rest | 0.8 | 0 | The floor has no reads. |

## The serial path

A height takes (trip + fixed) / (1 − b × rate), where b is the build's wall time for a transaction. These are b in µs on four idle cores at `be37683`. The floors are estimates.

| Stage | Steady | Floor | One hot pool | Floor |
|---|---|---|---|---|
| Order | 0.44 | 0.1 | 0.8 | 0.2 |
| Segments | 1.83 | 0.55 | | |
| Passes | 0.96 | 0.2 | 17.9 | 3 |
| Legs again | 0.54 | 0.1 | 6.5 | 1 |

## Changes, each by itself

`BenchmarkBuild` in `cmd/trial/internal/replay`, with cuts of 30,000, three times. Variants ran side by side on their own cores of a quiet AMD EPYC. Each row is sorted.

| Ordering, µs | 4 cores | 8 cores |
|---|---|---|
| In one loop | 0.37, 0.39, 0.42 | 0.31, 0.40, 0.42 |
| **Screened on every core** | 0.25, 0.27, 0.28 | 0.28, 0.29, 0.29 |

That is 3% of b, which is within the noise of b itself (4.05 to 5.17 against 3.96 to 4.42). More cores gain nothing, since one goroutine fills the set of the cut's IDs and one hashes the placement.
[A prototype](roofline-id-table.patch) with a hash table of its own, whose slots it could prefetch, took 0.19 against 0.44 on another machine. Go's map was kept: the difference is 2% of b.

| `GOGC` in applications | Their CPU, µs | Their memory after 30 s at 30,000 tx/s, once |
|---|---|---|
| 100 | 9.9, 10.8, 12.8 | 2,280 MiB |
| **200** | 8.9, 9.3, 11.8 | 2,630 MiB |
| 400 | 9.1, 9.4, 12.3 | |

## Left to build

In the order of their expected gains: a conveyor for bundles under the scheduler (1.5 to 2 times the bundles, and 13 to 20% off the steady b); one seal a height and fewer calls (2 to 3 µs); then the node's disk and allocation.
[no-gain.md](no-gain.md) has what failed.
