# Hand-offs at the peak

**Problem.** [At 100,000 a second on 100 machines](../runs/eight-cores.md) the p99 was four times the median. The four validators whose metrics we kept had handed off 6 to 21% of what they admitted, since clients load them unevenly.
A taker without room drops a hand-off in silence, and it came back after 16 heights, which were 3.6 s. A client that finds a transaction lost shuns its validator, and so loads the others more. That chain is inferred from the code.

**The changes.**

1. A hand-off that no lane shows comes back once a later batch of our own has been ordered. That needs no timer and no reply, and a node that is slow itself waits accordingly.
2. A lane carries twice its equal share before it hands off, where it carried 1.25 times. The busiest validator may then send 54 MB/s in place of 33.
3. A client lets an overtaken transaction wait half of its age, not a quarter. It meant to allow one height, but counted 125 ms for heights of 227, and sent a tenth of all twice.

A reply with the number taken would cover a full taker, but not a dead or slow one.

## In fake time

`TestBadDay -day 24 -among 100 -packet 300us -seconds 12 -capacity 25000`, seeds 1 to 3, p99 in ms. The rig has its own client, so it says nothing of the third change.

| | Before | 1 | 1 and 2 |
|---|---|---|---|
| `calm` | 547; 554; 573 | 580; 1,612; 562 | 572; 558; 554 |
| `paused` | 1,793; 2,503; 1,489 | 1,803; 3,537; 1,378 | 1,657; 3,324; 1,307 |
| `waking` | 1,507; 2,414; 1,656 | 2,018; 1,529; 828 | 996; 1,719; 990 |

**The rig does not show the real run's tail,** since its clients are even. Only `waking` gained in every seed. Runs of one seed differ by up to a half.
