# The checker

## The problem

A run's verdict is worth what its checker can catch. The checker must hold every receipt, outcome and read to standing
rules 1 to 5, for hours at 30,000 requests a second and for minutes at 150,000, on client machines that never talk to each
other, while the validators that it reads from crash, prune and lie.

## Check afterwards, or as the run goes

| Option | Cost (arithmetic, at 30,000 a second) | Verdict |
|---|---|---|
| Record everything, and check after merging | about 200 bytes a request: 22 GB an hour to collect, and the chain may be pruned by then | no |
| Each share adds its IDs to a sum, and the sums are compared with the chain's | constant, but a request that is sent and never ordered is legal, so the sums need not match; and a mismatch names nothing | no |
| Each share replays the whole chain, and answers for the transactions whose salt names it | a quarter of a core on each client machine | chosen |

The argument has three links, and each needs little memory.

1. A receipt's Merkle path leads to a commit. The checker verifies that with CometBFT's own `VerifyCommit` and its own
   decoder, and keeps one block hash a height. Two commits for a height, or a header that names another parent, break rule 1.
2. Every result under a commit is replayed in the model. So a receipt is never compared with the model, and need not be
   kept: a duplicate's receipt that comes minutes later is checked like the first.
3. Every transaction on the chain has exactly one owner, which knows whether it sent those bytes and whether they settled before.

Forgetting is the hard part of the third. A single that is ordered in time may settle long after its expiry, if its
application is stalled, so any fixed margin either leaks or accuses falsely. But segments settle in order. An entry goes
when its application has settled a segment from beyond the expiry; a later appearance would be out of order or out of
its window, and that takes no memory to see.

## Outcomes are not enough

The traffic moves a few hundred units of balances that start at 10^11, so that it succeeds in any order. It follows that
an application could pocket every deposit, and all receipts, purses and roots would still be right. Nor do the clients' reads
show a validator that answers from too old a height: the client refuses the reply and asks another.

So the checker asks for itself, with no client between. At every height it reads from one honest validator the keys that one
bundle and one single wrote, at exactly that height, and then asks for the next height before it exists. After the drain it
asks every validator for keys and old receipts. Receipts are sampled by height, four of each, because a crash loses whole heights.

The model's books are audited against the node's rule for holdings and the supply at every height, which shows only that
the documented rules conserve money. The real books are known exactly when the audit can read every key ever written, up
to 10,000 with four validators. In larger runs a leak is found only through a sampled key, and counts under rule 2.

## The model

It was written from `docs/reference/applications.md`, without reading the applications, the kit or the executor, and the linter
forbids the imports. It is typed maps, a function for records that nobody has written yet, and for each recent height a map
of what that height replaced. With evenly drawn accounts, on one core of a busy machine (`BenchmarkModel`, 3 million transactions):

| Accounts | Transactions a second | Heap at the end, accounts' addresses included |
|---|---|---|
| 1,000,000 | 336,000 | 857 MiB |
| 10,000,000 | 248,000 | 1,410 MiB |

In a profile of 10 s of `steady.json` at 30,000 a second, the replay took 1.26 s of CPU, the receipts 0.80 s and the stream
0.41 s, each on its own goroutine. That is 8 µs a request in all, and suggests a ceiling of about 240,000 a second. The whole
checker has not been run at 150,000.

The model agreed with the first real run. Workloads use only the main methods, so a test also sends both sides 60,000 random
calls made from the document's tables, and insists that every method applies at least once. It found no difference. The
document lacked the node's own codes and their order, and was unclear on `settle` with an empty purse; both are mended.

## Planted bugs

The test binary stands in for the product, so the product has no hook for them. Each must be found under its own rule, and the
same workloads must bring no finding without it.

| Bug | Planted in | Found as |
|---|---|---|
| half-applied bundle | `lending`, on all validators, takes deposits and credits nobody | rule 3, by the probe and by the supply; rule 2 |
| false abort | `lending` rejects some good legs | rule 2 |
| double execution | `ledger` runs some transfers twice | rule 2 only: from outside it is a wrong balance |
| double application | a recording of a real run, certified again with a single repeated | rule 4 |
| unsent transaction | the client hides one from the record | rule 4 |
| early receipt | the client accepts a commit with half the power | rule 1 |
| lost receipt | one validator's API denies those of odd heights | rule 1 |
| skipped fsync | a seccomp filter makes every sync succeed at once; then a real power loss on all four | rule 1 |
| stale read | the API ignores `min_height` | rule 5 |
| differing root | one validator's API misreports one root | rule 5 |
| double signature | one validator's status shows proof against an honest one | rule 5 |

Nothing outside a node can make it order a transaction twice or split a bundle, so those and some twenty other forgeries are
also in the checker's own tests, on chains made by hand. The skipped fsync is coarse: with no sync at all, history does not
even open again. One missing sync among many would need the power to fail at the right moment, which the stores' own crash
tests arrange and a trial does not.

That case also found a bug in the checker. When three validators come back with nothing, they start a second chain from the genesis, and the checker
rightly reports a height committed twice. But it also said that supply was not conserved. It reckons a validator's books from the keys that the model has written,
and the second chain had written others. So once it has seen a fork, which fails the run, it no longer infers lost money or half a bundle from a
value that differs from the model's. It still reports the value.

## Bugs inside the node

Once blocks were short and syncs had left the critical path, we asked the same of single lines, changed in a copy of the source. Each ran once,
on the phases of an audit workload that aim at it.

| Bug | Workload | Verdict |
|---|---|---|
| The batch log never syncs | `flicker` | failed: rules 1 and 6 |
| The signer does not sync | `flicker` | failed on its limits alone: the chain stopped at the first blackout |
| An application commits before its results are synced | `flicker` | not run: no validator answered the audit's call for receipts |
| A vote does not wait for its data's sync | `flicker` | **passed**. An earlier run failed, but only by [the client's own fault](client-trust.md#after-a-blackout). |
| An early build is kept although another megablock was decided | `rivals` | failed: rule 6 |
| An early build forgets what the megablock below ordered | `rivals` | failed: rule 4 |
| An aborted bundle is not undone | `rivals` | failed: rule 2 |
| A read ignores the height seen | `rivals` | failed: rule 5 |
| A vote ignores the applications' results | `divergence` | failed: rule 5 |

We had expected `slow_disk` to leave more unsynced at a power loss. It leaves less: a freeze flushes everything first.
No rule looked for an honest validator that signs twice, which the chain survives unharmed. The final audit now asks each for its proofs of equivocation.

## Wrong guesses

- The first half-applied bundle passed, because it was planted on deposits of `all` and the traffic spells its amounts out.
  A planted bug that does not fire looks just like a checker that is blind.
- The audit first kept eight calls open to each validator, which took 3 s on one machine. At 80 ms it never finished, and
  every run on real machines ended "not run". It now keeps 512 open in all, and at least 16 to each.
- The audit's patience first went by the wall clock. When an overloaded machine froze a test for six minutes, the checker
  blamed the chain for standing still, which in a run would have read as lost receipts. It now counts only time in which it ran.
- Findings were first dated when the checker made them. A checker that lags could then push a violation into a later,
  advisory phase. The replay's findings now count from when their height was first seen. The final audit's still count from
  the end, so in a workload that ends with an advisory phase only the probes hold the state to account.
