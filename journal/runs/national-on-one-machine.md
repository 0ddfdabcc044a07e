# national.json on one machine

`workloads/national.json` is meant for 100 machines. These runs were to find what would stop it there. Their latencies say little, since the nodes shared cores and a disk with each other and with other work.

| Flags | Wrong answers | Verdict |
|---|---|---|
| `--validators 4 --rate 20000 --accounts 3000000`, on 16 cores | None in 3.4 million | Failed: the calm p99 was 600 ms, and 610 with several legs. It was 4,520 for bundles through the stalled exchange, and 2,470 while the wiped validator rebuilt its genesis on the same cores. |
| `--validators 7 --rate 2000 --accounts 100000`, three times at a load of 120 to 190 | None | Failed twice on latency, and was not run once, since the generator was late. |

What they showed:

- **The checker would not have kept up.** Its one serial goroutine took 9 µs for a real payment, of which 2.8 went to keys. Those are now judged beside the model. That is from a profile, and the gain was not measured.
- **Every payment went to one of the 100,000 watched accounts,** so no payee's record was ever on disk. A watch now has an `unwatched_share`.
- **The audit waited 85 s for the wiped validator's backfill,** which fetched 34,000 transactions a second. Later work on the backfill came after this run.
- **A validator's disk took 530 bytes of history for each transaction,** and 2.4 GB of states and past states. At full size that would be about 24 GB, hence `--retention 4GiB` on disks of 32 GiB.
- **One payment of 340,000 ended in an error,** just after a third had woken, in the first run with seven validators. The report did not say which error. By the client's code it must have used all its 20 tries, most of which were admitted.
  Two more runs, and one with five pauses, did not show it again. A report now names such an error, and the checker judges it if it is a lapse. **The cause is not known.**
