# A return is a leap

**Problem.** A validator that had been away for 30 s at 30,000 transactions a second ran all 900,000 again, in the node and in its applications. On 100 machines it was back after 23 to 27 s from a pause, and after 36 s from a kill.
The snapshot path was no help: it was chosen only beyond a window and 20 s of replay, and an import moves the whole state.

**Decision.** Beyond one second of replay, the node jumps to the tip by the snapshot path, which fetches only the records that it lacks. Each application takes the net writes from a peer's [log of changed leaves](log-of-leaves.md),
by two new calls, `Writes` and `Apply`. The node seals the result, and commits it only if the root is the certified one. A prototype had made up 903,000 singles in 3.9 s of CPU by executing, and in 0.9 s by merged writes.

| Question | Chosen | Other ways, and why not |
|---|---|---|
| Who serves the pages? | One peer for each application, and up to three in turn | Pages from many peers are quicker, but only the root checks them, so a wrong one names nobody. A page could carry the hashes of its subtrees. |
| The log has only saved heights | The peer saves at once, at most five times as often as usual. [It now merges them from memory](cheap-returns.md). | Leaping to a height of 5 s ago leaves 150,000 transactions to replay. Waiting for the save costs 2.5 s on average. |
| The copy's own state is wrong | It is compared with its certificate first, and imports | Otherwise it blames three honest peers. |
| Merged writes cached at fixed heights | Not built | Each returning node has its own first height, and 33 merges spread over 67 peers. |

## Measurements

`trial run workloads/return.json --validators 4`, with round trips of 80 ms. These are **single runs on a shared machine of 32 cores, with a load of 50 to 100** and no cores set aside, so they show the order of size and no more.
"Back" is the trial's `rejoin_s`: the validator votes, and serves all twelve applications.

| Version | Rate | After a pause | After a power cut | With an empty disk |
|---|---|---|---|---|
| The first leap | 30,000 | 4.5 s | 13 s, by a replay | |
| The survey repeats; writes are fetched beside the node's state; one window of IDs is built, not two | 15,000 | 3.5 s | 3.5 s | 11.5 s |

- In the first run the node's state took 1.4 s, its load 0.35 s, and the three large applications then 1.3 to 2.0 s. In the second, the exchange had its version ready when the node was, and the ledger needed 0.2 to 0.9 s more.
- After the power cut the first version replayed. We think that its one survey came before its links did. An empty survey is now repeated, and the next runs leapt.
- With an empty disk the node had its own state after 2.8 s, and the imports took 6.6 and 7.1 s: four chunks of half a megabyte for each round trip. With sixteen they took 3.8 and 4.1 s, on a machine with a load of 180.
  At that load the generator was late and the chain fell behind, and the validator was not back within its phases after either the pause or the power cut.
- The backfill of the 30 s then moved about 300 MB in 20 s. Until it ends the node calls those receipts pruned, and the client asks another.

## What failed

- A peer was charged for the time of any `Writes` that failed. An application that hung and then crashed so cost an honest asker its share (simulation seed 1512).
  Charging only for refusals had the same flaw (seed 20270952). Time is now never charged: a page that would be too large has its own error, and costs a full page.

## What is left

- It has not been timed on a quiet machine, beside the commit before it, or at 100 validators. [The rig in fake time](needed-and-behind.md) has since learnt to leap.
- One application that cannot leap, as no ABCI one can, keeps its whole node to the old rule.
- A follower whose only honest link carries no more than the chain's bytes still stays behind, since it must replay from its jump to the tip.
