# The application protocol

## The problem

Every transaction crosses a process boundary twice, and a proposer crosses it again for each pass over its bundles.
The project's earlier research put one gRPC call at 105 to 182 µs and about 160 µs of CPU or more, against 133 µs for
everything that a validator does to a transaction. So the protocol has to be one of large batches. It must also let
the node try work and take it back, and go on when an application hangs, lies or dies.

## Prior work

- **ABCI** is one call a block and `Commit`, with no way to undo. The Megablocks prototype multiplexed it and so could
  not implement bundles; its `FinalizeBlock` awaits every application without a deadline, and a crash between its
  sequential commits leaves applications at different heights. We kept the small service in protobuf, and little else.
- **Fabric** and **Avalanche** let the node own the state, while applications return their writes. That makes undo
  trivial, but puts a round trip behind every read, or the whole state in the node. We kept buffered writes that the
  node accepts or drops, and left them in the application: that is a *version*.
- **Polkadot**'s hosts abstain on a local fault, and never record it. Hence a gRPC error is never a result, and
  `Budget` only says how far a call came.

## What a call looks like

| Option | Why it lost |
|---|---|
| Begin, deliver, roll back, commit, on one current state | One hung leg would block all else. A lost reply leaves the node unsure what state it is talking to. |
| Two-phase commit between applications | A second commit point, with the stranded locks and replays of Chainspace and OmniLedger. |
| **Named, immutable versions** | Chosen. Every call says what it builds on, so a call can be abandoned at any moment, and a restart shows as `ErrUnknownVersion`. |

`Rewind`, `Release` and `Seal` ride on `Execute`, so that a pass is one call. Version numbers start at a random place
in each process, which keeps a restarted application from mistaking an old name for a new one without a disk write.

## The transport

From the project's earlier research, in µs for a round trip of 100 bytes on idle cores:

| | p50 | CPU, both sides |
|---|---|---|
| A shared ring with futexes | 63 | 65 |
| Own framing on a socket | 82 | 113 |
| gRPC stream | 90 | 167 |
| **gRPC unary** | 182 | 327 |

Unary is the slowest, and was chosen: any language can serve it, and it has cancellation, TLS and concurrent calls
already. A height takes a handful of calls, so the difference is under a millisecond, except to a proposer that needs
many passes. If that shows in a profile, a stream for `Execute` alone is the next step. (It did show: see [direct calls](application-cpu.md).)

What does grow with the load is encoding. `BenchmarkCodec` takes 10,000 singles there and back (three runs, on a busy machine):

| | ms | Allocations | MB |
|---|---|---|---|
| Generated code, converted at the sender only | 11.4 to 13.6 | 110,045 | 9.6 |
| **By hand, between the Go types and the wire** | 4.1 to 5.1 | 34 | 3.5 |

So the two messages of `Execute` are coded by hand, and the other twelve by generated code. A property test and a
fuzzer hold the two to each other. vtprotobuf was not tried: it would still make a message for each item, leg and
result, and need the conversion. Over a Unix socket, with an application that does nothing, one item took 81 to 123 µs,
100 took 263 to 294 µs, and 10,000 took 7.0 to 7.3 ms.

The client checks the shape of every reply against its request, so that the executor can index results without care.
It never retries and never waits for a connection: only the executor knows what a restarted application lacks.

## Code that hangs

Go cannot stop a goroutine. The host runs items on one that it can walk away from: at the budget it takes the writes
of the finished items, and from then on the stray code reads an empty state and writes to nothing. It holds no lock
and no tree meanwhile, so a hung leg costs only its own stack and request. A process for each call could be killed,
but could not share the state in memory. The limit of this design is a leg that spins: it keeps a core until it ends
or the process is restarted.
