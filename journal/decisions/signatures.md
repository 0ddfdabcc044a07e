# Verifying signatures

The equation of our own was [deleted once, and restored](own-less.md). A lane that has sent a bad batch is now verified alone [only for 5 s](blame.md). [Later work](node-cpu.md) changed the groups, the table of keys and the test for small order.

## The problem

Every validator verifies every transaction, and that is the node's largest cost. It is also on the path to a
receipt, because a proposer cuts only what it has verified.

## Options

Microseconds a signature on one core, one run of `BenchmarkVerify` in `internal/lane/signature`. "Skewed" draws
senders from a million accounts by Zipf's law, as Tidewater's workloads do. One at a time costs 27.

| Group | curve25519-voi's batch verifier | Ours, distinct senders | Ours, skewed |
|---|---|---|---|
| 16 | 16.6 | 16.5 | 15.6 |
| 64 | 15.4 | 15.5 | 13.5 |
| 128 | 13.2 | 13.0 | 11.4 |
| 256 | 12.4 | 12.5 | 10.0 |
| 1,024 | 11.0 | 10.9 | 8.7 |
| 256, with 5% bad | 34.2 | 27.1 | 25.8 |

The library's figures are for distinct senders; skew does not help it.

**Cached keys.** The library can cache expanded keys, at 1,504 bytes each. Its source shows that from 95
signatures on it ignores the tables and uses only the decoded point. So we cache just that, in 200 bytes.

**Our own equation.** With the library's arithmetic we build the same randomised sum that it does, except that
all signatures of one sender share one term. With the cache, that saves a fifth under skew and nothing without.
It is some 200 lines of code that decides who may spend, so tests and a fuzzer hold it to the library's
single verification, on ZIP-215's small-order and non-canonical points too.

**Senders of small order.** ZIP-215 lets anyone sign for the eight points of small order, and the zero address is one. Applications use
it to mean nobody, and a flood could be sent from it without signing. We refuse such senders, by the library's option for one signature and its
`IsSmallOrder` in a group. That takes 0.5 µs beside 17.6 for a sender that is not cached, and nothing for one that is. A table of
their encodings would be faster still, but would be cryptography of our own.

**What is signed.** Transactions first signed the network's name, so after a new genesis of the same name every old payment became valid again in
its turn. They now carry the genesis hash, which is 22 bytes more than the name `tidewater`. Signing it without sending it would save all 32,
but no ID or signature could then be computed from the bytes alone, and a wrong genesis file would look like a bad signature.
The hash was that of Go's JSON, which nobody else could reproduce. RFC 8785 would round holdings above 2^53, so it is now an encoding like our others.

**Group size.** From 256 to 1,024 saves 1.3 µs, or 4% of a core at 30,000 a second, and takes 25 ms longer
to gather. A group therefore goes at 384 signatures or after a fiftieth of the block interval, 10 ms at most.
In the warm-up of 16 validators at 45,000 a second, with 250 ms blocks, a group averaged 287 signatures and took 5.3 ms. Batches that a proposal
names skip the queue and the wait.

**Bad signatures.** A failed group tells nothing about which member is bad. At 5%, even a group of eight fails one
time in three, so bisecting cannot beat checking one by one. Admission tracks the recent share of bad signatures
and shrinks its groups, down to one. It gets only half the verifying cores, and refuses for want of credit before it
verifies anything. A flood of bad signatures thus slows one validator's admission and never the other lanes, whose
groups hold no submissions. A lane that has once sent a bad batch is verified alone.

## Wrong guesses, and what is left

- The microbenchmark flatters. In `BenchmarkLanes` one validator spent 30 µs a transaction on everything in the
  lanes, about three quarters of it on signatures. The machine was busy: a standard-library verification took 85 µs at
  the time, against 46 in the project's earlier research. Compare ratios.
- Each worker has its own cache of 16,384 keys, and in that profile a seventh of verification still went to
  finding and decoding keys. A larger, shared cache was not tried.
- The next large step would be AVX-512 IFMA. No such library was at hand, and we did not write field arithmetic of our own.
