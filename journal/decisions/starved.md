# A starved quorum on one machine

**Problem.** On 100 machines, pausing a third took the p99 to 54 s, since the quorum then needed a validator that had lost half its time to other tenants. No workload on one machine showed that.

**`slow_cpu`** takes cores away by affinity. It needs no root and no timer, and a restarted process inherits it. Stopping and continuing the processes in a quick cycle would also delay their messages, as stolen time does,
but its accuracy would depend on the trial's own load. That was not built. So `slow_cpu` is milder than a host that steals as much.

**Sizing.** be37683's node, with a third paused and one other validator on half its cores for 30 s, once each. The yardstick was 74 to 88 µs.

| Validators × cores | Rate | p99, ms |
|---|---|---|
| 7 × 4 | 40,000 | 4,880 |
| 7 × 4 | 50,000 | 3,400 |
| 7 × 4 | 60,000 | 6,600 |
| 13 × 2 | 20,000 | 875 |
| **13 × 2** | **30,000** | **21,100** |

`starved.json` is the last. It has the usual rate, and its calm p99 is 580 ms. The starved validator has 33 µs for each transaction, where be37683 needs about 38. That run's generator, which was the old one, sent 1.3% late.
