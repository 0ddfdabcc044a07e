# national.json on one machine

`workloads/national.json` is meant for 100 machines. These runs were to find what would stop it there. Their latencies say little, since the nodes shared cores and a disk with each other and with other work.

| Flags | Wrong answers | Verdict |
|---|---|---|
| `--validators 4 --rate 20000 --accounts 3000000`, on 16 cores | None in 3.4 million | Failed: the calm p99 was 600 ms, and 610 with several legs. It was 4,520 for bundles through the stalled exchange, and 2,470 while the wiped validator rebuilt its genesis on the same cores. |
| `--validators 7 --rate 2000 --accounts 100000`, five times at a load of 100 to 190 | None | Failed three times, and was not run twice, since the generator was late. |

What they showed:

- **The checker would not have kept up.** Its one serial goroutine took 9 µs for a real payment, of which 2.8 went to keys. Those are now judged beside the model. That is from a profile, and the gain was not measured.
- **Every payment went to one of the 100,000 watched accounts,** so no payee's record was ever on disk. A watch now has an `unwatched_share`.
- **The audit waited 85 s for the wiped validator's backfill,** which fetched 34,000 transactions a second. Later work on the backfill came after this run.
- **A validator's disk took 530 bytes of history for each transaction,** and 2.4 GB of states and past states. At full size that would be about 24 GB, hence `--retention 4GiB` on disks of 32 GiB.
- **The client can give a payment up just after a third has woken.** One of 340,000 ended in an error in the first run with seven validators, and the report did not say which. We guessed that it had been admitted and never ordered.
  Reports now name such errors, and a later run had two: the client had used all its 20 tries, and the last was refused as `catching_up`. A node that answers a probe as admitting gets requests again at once, though it may still refuse so. A model showed that this can be the cause, and [it is mended](../bugs/client/woken-validators-used-up-the-tries.md).
- **Four of seven launches on `29ecbefb` crawled for 15 to 40 s,** until the first charter was adopted, and in one the client gave up 48 payments meanwhile. Every third height lost six rounds, and builds took 0.6 to 1.8 s.
  The block that adopts opens and hashes the rows of 100,000 founders, which is probably why. Earlier builds had not shown it. `--only warmup` repeats it in 25 s. [It was mended later](../bugs/execution/founders-outlasted-the-rounds.md).

## At full size, on one validator

**The question** was what a run on 100 machines would need and meet. One validator had eight cores of a quiet machine (AMD EPYC), 20 million accounts, and 100,000 requests a second, in the phases `warmup` and `calm` alone.
The first row had two generators and 55 s of calm. The others had one generator and 30 s, on another machine of that kind, which checked signatures with AVX2. Each ran three times.

| `--state-memory-mib` | Final a second | CPU, µs a transaction | Peak memory, GB | What bound it |
|---|---|---|---|---|
| 384, the default | 44,000, 40,000, 40,000 | 128 to 150 | 6 to 7 | The ledger |
| 3072 | 68,000, 94,000, 75,000 | 60 to 79 | 10 to 11 | The door, which refused as `overloaded` |
| 6144 | 88,000, 100,000, 88,000 | 56 to 63 | 18 | The same. The run that kept up had a p99 of 280 ms. |

**The default does not carry this workload.** Its payers and payees have a Zipf exponent of 0.6, so most are not among the accounts in memory. Each miss reads a page, parses it, and hashes all of it again.
On a busy machine, with 7 million accounts and 12,000 requests a second, the ledger took 84 µs a request, and 20 with its whole state in memory. Loading pages was 42% of the former, and writing into them 20%.
An application has four threads, which at about 90 µs makes the 44,000. More threads would not do, since 100,000 a second would take 14 cores in all.

We first guessed that reading ahead had learnt the wrong table, as it might beside an issuer's policies. It had the right one.
Two cures were not tried: a default that grows with the machine's memory, and hashes stored in the pages, which would change the files.

**What a run needs.**

- Keys from seeds took about 20 µs each, on every machine. All but the first 16,384 are now steps from one point to the next, as the generator's nonces are. A generator was prepared in about 10 s, and a validator in 37 to 57, with its genesis.
- Starved machines make that time uncertain, and one that misses the start spoils a run. So `--start-file` gives the start once all are prepared. Likewise a signal now ends the linger, which can therefore be generous.
- The validator's disk had 6.6 GB at the start, and 8.7 to 9.6 after two or three million transactions.
- A generator took 17 to 22 µs to draw, sign and send a request, and about 10 to check each transaction of the chain. It had 11.5 GB with 1.6 million requests waiting. It now reserves 400 bytes an account, since its model grows with the whole chain. What that gains was not measured.
- A generator's record had 0.5 MB, and `merge` took 0.4 s and 65 MB for three records.

Eight generators on one starved host once left their single validator unaudited, since its links did not come in time. They share that host's quota there, which is probably why. Two did not.
