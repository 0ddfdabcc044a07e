# What a transaction costs the node

## The problem

With `steady.json --validators 4 --cores 4 --client shipped` the node took 41.5 µs a transaction, against a goal of 24. **That goal is missed.**
Figures are in µs, from a crowded machine with a yardstick of 51 to 62, one run each.

Hints were sent and used, and a sender's terms were merged. Signatures took 15.6 of the profile's 37.9 because the groups were small.

| | Signatures in a group | Each | Why |
|---|---|---|---|
| Admission, a quarter of all | about 50 | 32 | A tick of 8 ms brings no more, and there is no hint yet. Square roots take 12. |
| The other lanes | 150 | 10 | Whoever might propose or stand in soon waited only 2 ms. Of four validators, that was all. |
| The same among 100 validators | 610 | 8.5 | |

`BenchmarkVerify/skewed/hinted` takes 12.7, 11.0, 10.1, 6.0 and 6.2 in groups of 64, 128, 256, 1,024 and 4,096. So the floor of 5.9 needs a thousand in a group, and admission cannot reach it.
Of the other 22, HTTP/2 and the API took about 6, and Go's scheduler 2.

## Changes, each by itself

| Change | Before | After | Measured by |
|---|---|---|---|
| Only the first in line checks promptly, and the rest gather for 32 ms, not 20 | 11.0 in groups of 128 | 6.0 in groups of 1,024 | The benchmark alone, which bounds the gain |
| Scalars from edwards25519 | 0.83, 0.92 | 0.36, 0.30 | A benchmark of one signature's |
| A hinted key skips the table of keys, and small order is told by the library's list | 0.63 | 0.40 | Profiles |
| The lanes' index is a table that prefetches | 0.55 | 0.1 to 0.2 | Profiles |
| Proven claims are looked up in a loop of their own | 0.8, 1.0 | 0.3, 0.7, 0.8 | Profiles of `sift` |
| Histories are indexed without copying outputs, and prefetch | 0.8, 0.8 | 0.6 | Profiles |
| A call's stack grows once | 0.8, 0.5 | 0.2 to 0.5 | Profiles, within their noise |
| Applications hear of all verified batches, with no cut made for it | 1.4 | not measured | 100 machines at 100,000 tx/s, where it held the lanes' lock 14% of the time |

**The whole node and its p99 were not compared on a quiet machine.** Under a load of 200 on 32 cores, heights took over 300 ms and groups were large either way. The node then took 33.9 before, and 35.2, 32.2 and 30.2 after.
A proposer that stands in now lacks up to 32 ms of batches in its first cut, unless it had learnt that it would lead.

## What failed, or was not built

| Idea | Result |
|---|---|
| A faster square root | curve25519-voi, edwards25519 and CIRCL all take 3.2 to 3.7. |
| A library for AVX-512 IFMA | `narya-ed25519` could not be had. We write no field arithmetic of our own. |
| Counting a batch in the index only when asked | Written and dropped unmeasured: clients' surveys ask all the time. |
| Huge pages | A random read of 512 MiB took 0.19 against 0.29. A first touch of 4 KiB took 8.6 once and 0.15 then, against 1.8. [The node had shown no gain](../runs/one-machine.md). |

At 100 validators and 30,000 tx/s, votes' signatures take 1.8, the mesh's reads and writes 2.9, and Go's scheduler 4.1. None was changed. At 100,000 the last two take 1.3 and 1.1.
