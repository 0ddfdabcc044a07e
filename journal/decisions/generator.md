# A generator that is not the limit

**Problem.** Trials at 75,000 a second and more, and most that collapsed, ended as "not run" since the generator was late. It should offer and check 200,000 a second on eight cores.

**Method.** No real network on the other 24 cores settles that much. A lone validator settled 140,000 a second, and three that skipped signatures collapsed. So `BenchmarkGenerator` in `cmd/trial/internal/pace`
runs the real generator, client and checker against a stand-in, with the traffic of `peak.json` and 4,000 reads a second. Its reads are all of roots, and it has eight endpoints and no relays.
Runs were of 20 s on a quiet virtual machine with 32 cores of an AMD EPYC, whose yardstick moved between 61 and 99 µs.

**The wrong guess** was that the 37 µs a transaction were the limit. The old code kept up with 200,000 a second at 33 µs, on a machine that had been used before and a network that never stalled. It fell behind for two other reasons.

1. **Fresh pages.** A virtual machine gets each page from its host at the first touch. The first run on a new machine cost 59 µs, sent three quarters of its requests late and grew to 14 GiB.
   The generator now touches a heap of 32 KiB for each request a second beforehand, and collects only when that is full. The first run on a new machine then cost 32 µs, and was on time.
   Validators on fresh machines probably pay the same, and nothing spares them.
2. **A convoy in the client,** which users' gateways had too. Its timer held each of 64 shards for all the reviews that were due there. A sender or a reader of receipts met the held shard within some 64 steps.
   So a backlog slowed the reading of the receipts that would have ended it. The timer now takes 16 reviews at a time, shard after shard.

| After a stall of 4 s at 200,000 a second | Requests over 250 ms late, two runs |
|---|---|
| Long holdings | 44% and 37%, and then it gave up, 10 s behind |
| Short turns | 7% and 7%, and all were answered |

So a stall at that rate is still "not run" on eight cores: with a million requests waiting it costs 38 µs.

**Each change by itself,** in µs a transaction at 60,000 a second on four cores, with four runs side by side. Receipts had no outputs.

| Change | Three runs | Gain |
|---|---|---|
| None | 39.0, 38.8, 36.3 | |
| The fixed heap | 36.9, 36.0, 34.3 | 2.3 |
| `format.Trail`: neighbouring receipts share their hashes, in the client and the checker | 37.3, 34.6, 35.5 | 2.3 |
| Keys expanded once, and a quick acceptance in Zipf draws | 37.8, 36.0, 35.7 | 1.6 |
| The client's alarms reuse their memory | 39.8, 36.2, 35.5 | within the noise |
| The checker parses no sent transaction | 39.6, 36.5, 36.9 | within the noise, but off the replay's one goroutine |
| Short turns | 39.5, 36.9, 38.5 | none while calm |
| All | 33.5, 32.0, 31.9 | 5.6 |

At 200,000 a second on eight cores all of them gave 31.8 µs with the shipped client and 31.4 with the even one, on time and in 6 GiB.

**A third cause of "not run"** was that the model forgot a height after 80, while a read of it was still held up. It now keeps what open reads may need.

**Left.** The cost is flat: no part has over a tenth. The replay takes 3 to 4 µs on one goroutine, so each client machine can follow about 250,000 a second, however the load is shared.
On one machine the relays between validators share the generator's process and cores, and took more than it did at 13 validators (106 µs in all).
