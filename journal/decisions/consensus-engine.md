# How much of CometBFT to use

This entry tells why the engine was built on CometBFT's state machine. It has since been given [a core of its own](own-core.md).

## The problem

The project's early experiments (100 machines, 80 ms round trips) showed that CometBFT is
fast enough once a block holds only a manifest, and that its networking is what costs:

| Proposals and votes travel by | Propose to decide, p50 / p99 | Cores |
|---|---|---|
| stock gossip, 16 peers | 233 / 332 ms | 0.33 |
| direct push, with 4 gossip peers behind it | 168 / 200 ms | 0.15 |

Reading its source showed that a stock node could not meet three other requirements. It
needs a port and a transport of its own. It never returns to block sync once it has left,
and its state sync fails without a mempool. And it takes proposer priorities, which no header
covers, from peers.

## Options

1. **A whole `node.Node`, with votes injected beside its gossip.** This is what was measured
   above. It needs a second port, and two databases that must be rebuilt together for a jump.
2. **The stock reactor, on four peers carried by the mesh.** One port. But the reactor tells
   each peer of each vote that it gets: 200 votes × 4 peers is 800 messages a height, on top of
   the 198 that matter. Silence that, and it sends the votes themselves instead. Its goroutines
   poll, and a graph of degree four must be kept connected around crashed and lying peers.
3. **Only the state machine** (`consensus.State` and `BlockExecutor`), with pushes, and repair
   on demand. This is the choice. Locking, counting and deciding are CometBFT's, unforked.
4. **Our own Tendermint.** The least code to read, and the one part where years of other
   people's outages are worth more than clarity. It was [tried later](#a-core-of-our-own).

The plan was option 2. It was dropped before it was built, on that count of messages.

## What follows from the choice

**Nothing is relayed.** An author sends its message once to everyone. A node whose height is
overdue (then by 250 ms, now by the [budget](budget.md)) tells one peer after another what it holds, and gets the rest: votes, the
proposal, the valid block, or certificates. In a test where half of all pushes vanish and every running
validator is needed, heights still commit. With 100 validators and no faults, each sent 199.0
messages a height, against a floor of 199 (198 votes and its share of the proposal).

**CometBFT's state is a function of one certificate.** The validators are fixed, and the
proposer order is ours (now [a draw](proposers.md)). So there is no state store and no block store, only a log of
certificates. A jump over two hours is one verified certificate (2.2 ms and 10 KB at 100
validators) and one synced append. There is no trusted height to paste, nothing for a peer to
lie about, and no second write for a crash to come before. The replay of proposer rotation in
`LoadValidators`, which its authors put at up to 100 ms a height, is gone too.

**A height takes five syncs, not ten**: the signer's record for each vote, the justification before each, and the
certificate. [Only three](critical-path.md) are waited for between a proposal and its receipts.

**CometBFT's write-ahead log is not used.** At first it was. [termination.md](termination.md) says why it went, and what else this choice had
left us to prove.

## Measurements

`BenchmarkHeights`: engines in one process, 40 ms one way, real disks, 30 ms to propose and 30
to verify. The floor from a proposal's arrival to its certificate is 110 ms. The machine had 32
cores and a load of 15 to 24 from other work, and 100 validators all want a core at the same
instant, so their 301 ms says little about 100 machines.

| Validators | Heights | Arrival to certificate, p50 | CPU for a validator and height |
|---|---|---|---|
| 4 | 40 | 124 ms | 10 ms |
| 100 | 25 | 301 ms | 39 ms |

## Wrong guesses

- That the log could go, with the lock kept by the signer alone. Two validators locked in
  different rounds then deadlock after a total crash: the prevotes that would release the
  earlier lock are gone. The justification now keeps them.
- That the reactor could go. Only it can empty a private queue of statistics, on which the
  state machine blocks after 1,000 votes. It runs without peers.
- That the proposer could send its block when it signs. CometBFT hands the signer only a hash,
  and shows the block after checking it. The engine builds the block itself.
- That a round which cannot reach a quorum may always end at once. With one of four validators
  dead and another telling one peer different votes, rounds ended before repair could bring the
  missing votes, and a height took 16 rounds and 6 s. That is half the power faulty, so nothing is
  promised; it commits at all only because skipped waits come back as rounds go by.
- That the state machine could be given any block that its proposer had signed. A block's hash
  covers neither its encoding nor the round of the commit in it. In a test, one proposer of four
  sent one validator such a twin of the block that the others decided, and CometBFT panicked at
  the first attempt. The inbox now admits only the canonical encoding, and verifies the commit.
  The table above is from before that, and before [the critical path](critical-path.md) was shortened.

## A core of our own

Its code is [a patch](consensus-engine-own-core.patch) to `c808963`.

By c808963 a third of the engine did little but drive CometBFT, and all four halts in [termination.md](termination.md) had come from that seam. So option 4 was built as a trial,
with the same messages, certificates, signer and timeouts. Its heart was a pure function of 251 lines, from what a validator knows to what it should do next. It was never on the main line.

| | CometBFT's state machine | Our own core |
|---|---|---|
| The engine's lines | 4,291, and 4,849 of CometBFT's that a maintainer must know | 3,770, and the 251 |
| Uses of CometBFT's internals | 18 | 3 |
| Goroutines that move a round along | 3 | 1 |
| Modules, and size of the program | 129, 71 MB | 63, 56 MB |
| The engine's tests | 86 pass | 84 pass; two had no subject left |
| Simulation | 200,000 seeds | 20,000 seeds, and all planted bugs caught |
| `BenchmarkCriticalPath` at 100 validators, three alternate runs on a busy core | 18.1 to 19.2 ms | 11.4 to 14.7 ms |

It was easier to read, since each rule is a condition on the present, and nothing must be held back or delivered twice. It would also make proposing ahead and changing validators simpler.
It ran no workload and no model, and nobody attacked it.

It lost for two reasons. This project builds on existing systems wherever they serve, and CometBFT serves: 270 lines and 5 ms are not a reason to own vote counting. And today two lock rules
by different authors, CometBFT's and our signer's, must both fail before the chain forks. With our own core one mistaken idea could be in both. The price of staying is a rule: **no further use of
CometBFT's internals**, even for speed.

No other Go library fitted, judging by their sources. Gordian has no release and leaves locking to its caller, Juno's core has unsigned votes and recovers from a log, go-ibft saves nothing across a restart, and SmartBFT counts heads.

## The price

- The engine leans on more than CometBFT's documented interfaces. `internals.go` listed each use, with its test.
- Termination is no longer CometBFT's. We did not see that at first, and one faulty validator could halt the chain.
- Equivocation is saved and reported, but not put into blocks. A validator that tells different
  peers different things is caught when repair or the next block brings the two together. One
  that splits only its prevotes, and delays nobody, can go unseen.
- Changing the validator set will need the set in the manifest, and a chain of such changes
  behind a jump.
