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
