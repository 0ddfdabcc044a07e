# Getting receipts out

## The problem

The time from a commit to the receipt's arrival is all latency, and one validator may be sent 40,000 transactions a second. The project's
early measurements put a unary call at 27 to 74 µs of server CPU, against 0.7 to 1.2 µs a transaction in batches of 100. A signature costs 14.
So submissions and receipts share one stream, in batches. Three questions were left.

## How does a duplicate find its receipt without a race?

A copy can arrive before, while or after its original settles.

1. **Look every submission up in history, then watch.** A result stored between the two steps is missed, and every new transaction pays for a read of the index.
2. **One lock around storing, announcing and admitting.** Admission would wait for the disk, and the executor for clients.
3. **Watch first, then ask.** History stores a result before it announces it, so the result is found by the question or announced to the watch.
   Whichever removes the watch delivers. This is the choice. The question goes to the executor's replay window, in memory, and only
   a hit goes on to history, on a goroutine of its own, because an old sub-block must be hashed again.

The argument had a hole, found by reading: it assumed that the window knows whatever history has announced. The two are updated
one after the other, so admission now waits for the executor to reach history's height. A second trap is that an ID does not cover the signature.
A forged copy has the ID of the real one, so its refusal must not end the real one's watch. Watches are counted, one for each submission.

## What does a receipt carry?

The certificate goes once a height on each stream. Each receipt has its own canonical Merkle path, 33 bytes a level.
Sharing paths was considered and not built. A validator among 100 holds 1% of a sub-block's results, so its receipts share only the upper half
of their paths, and the client would have to take a shared proof apart again to hand each caller evidence that stands alone. It would pay only where
one validator takes most of the traffic. There, checking paths costs the client 3.6 µs a receipt.

## How long should a client linger?

`BenchmarkStart` runs client, servers and a mock chain in one process, without signatures. With 99 servers and 90,000 transactions at 30,000 a second, one run each:

| Least time between batches to one validator | CPU of the whole process, start-up included |
|---|---|
| 0.1 ms | 17.9 s |
| 2 ms | 18.3 s |
| 10 ms | 11.9 s |

A short linger buys nothing here: a validator's transactions are 3.3 ms apart, so each still travels alone. So the linger first
grew with the endpoints, by 0.1 ms each, which holds a client to 10,000 messages a second. The first transaction after a quiet spell leaves at once.

That bound was paid for also by a client that was nowhere near it. Now the linger is 2 ms, and one token bucket for the whole client stretches it only
above 10,000 messages a second. The server pays for the extra messages by holding admissions back for 100 ms where it held them for 25: a client needs them only
when an attempt times out. It never holds back refusals or receipts. `BenchmarkWay`, 100 servers and 7,500 a second, three alternating runs at a load average of 45:

| | To the lane, mean | From stored results to a verified receipt, p50 | CPU of the whole process |
|---|---|---|---|
| 0.1 ms an endpoint | 3.00, 2.90, 3.02 ms | 5.6, 5.3, 6.4 ms | 24.3, 25.4, 25.8 s |
| **One bucket** | 0.33, 0.36, 0.35 ms | 5.5, 6.5, 5.5 ms | 25.0, 24.6, 25.6 s |

The way out has no timer to remove, and its certificate is verified once for all streams. Its p99 was 29 to 60 ms in both, on a machine too busy to say why.

## Who is refused when the lane is full?

The lane cannot tell clients apart, so for a second after it refuses, the API caps what each stream is owed, and keeps an eighth for small ones. Under faults that
turned 500 refusals by the lane into 87,000, each of which costs its client 3 s: the cap stayed while the lane had room again, and it protected nobody, since
all streams were alike. It now applies only while some stream is small. An idle stream counts as small, so the cost remains where the protection may be needed.

## What it costs

The same benchmark, from CPU profiles, on a 32-core machine whose load average was 26 or more, so the figures are high. One server, 40,000 a second:

| Server, µs a submission | |
|---|---|
| Receiving and decoding | 0.8 |
| Parsing, hashing the ID, watching, the window | 1.8 |
| Announcing | 0.4 |
| Making and encoding the receipt | 1.0 |
| HTTP/2's own goroutines | 2.4 |
| **All, without the garbage collector** | **6.4** |

The aim was 1 to 2 µs, which was a wrong guess: that covers carrying a transaction in, and no receipt out. Only the validator that was asked pays it.
For anybody else's result it pays one map lookup, 39 ns. Spread over 4 validators that is 1.6 µs a transaction, and over 100 about 0.1.

One client kept up 149,800 a second against 100 servers for 6 s and verified every receipt, at about 20 µs each, without signing or the garbage collector.
It has no goroutine or timer for a request: deadlines sit in buckets of 20 ms, under 64 locks.
