# ABCI applications: one line of blocks behind a tree of versions

Recovery after a crash, reads of the past and one block for every segment have since been amended. Each section links to its bug.

## The problem

The node expects an application to branch, and to answer for past heights. An ABCI application has one line of blocks, runs each before any
megablock settles it, and may come back from a crash ahead of the node or behind it. Reads must still be exact, and results the same everywhere.

## Blocks

| Option | Why not |
|---|---|
| A block for every height | A segment is ordered at one height and settled at another that is not known when it runs. Empty blocks would change the root of an application that was left out. |
| Run at settlement | The root is voted on, so it must exist before. |
| **A block for every segment** | Chosen. Its numbers are not heights, and an idle application's clock stands still. A large segment is [several](../bugs/abci/abci-large-segment.md). |

The genesis includes an empty first block, because the Cosmos SDK neither saves nor serves its state before one.

## Reads: the wrong guess

A busy application is always a block ahead of what is settled, and CometBFT's kvstore ignores a query's height. So the first version left the
newest block finalized but uncommitted, and trusted ABCI's rule that queries see committed state. That passed with kvstore and the SDK.

Then `megablock conform` was run on a third program, the application of CometBFT's own end-to-end tests, and failed: it writes in FinalizeBlock,
and a read at a settled height returned a later value. The reply's height cannot tell the two apart, since both report the uncommitted block's
number, kvstore with the old data and this one with the new. So the default is now to commit at once and refuse reads while a block runs, and the
late commit is a setting, `committed_reads`. A read of an older block counts only if the application confirms the number, and [the genesis vouches for the path](../bugs/abci/abci-wrong-past.md).

## Crashes

The application cannot run a block twice, and the node asks again for all that is unsettled. So a journal holds each block's results, synced
before the application commits it, and the heights at which each block was the settled one. At first, the application's own block number picked
the newest settled height at or below it. That [lost settled blocks](../bugs/abci/abci-late-saver.md), which a start now runs again from the journal.

Attaching to an application that somebody else runs was rejected. If the adapter dies between FinalizeBlock and Commit, a surviving kvstore
reports the new height and drops the block's writes at the next one, with an app hash that looks right. Nothing in ABCI reveals that state. So
the adapter runs the application, and they die together.

A segment with its commit takes 1.4 ms for one transaction and 15 ms for 1,000, with an in-memory kvstore over the socket, on a heavily loaded
machine (`BenchmarkSegment`). It costs two syncs.

## Hostile transactions

Anyone can send any bytes, and kvstore panics in Commit on a transaction without `=`. Under CometBFT, CheckTx and the proposer keep those out.
CheckTx depends on the local mempool, so it cannot decide a result. ProcessProposal must be deterministic, so it screens: one call for a clean
segment, and halving otherwise, in about two calls a transaction at worst. That is not enough for kvstore, which accepts `a:b` and relies on
PrepareProposal to rewrite it. PrepareProposal need not be deterministic, so using it is a setting.

A receipt carries only the code. The log would help more, but ABCI lets it differ between nodes, and a reason is hashed.

## Snapshots

The node asks for the state at a height that it picks, and the application has snapshots at blocks that it picks. Teaching the node to negotiate
would put ABCI into catch-up. Instead an export is the newest snapshot followed by the blocks since, from the journal. The price is that no chunk
can be checked alone. The app hash is checked before anything is served, so a liar cannot plant a state. At first it could spoil every import without being named;
[sharing in catch-up](catchup-sharing.md#chunks-that-cannot-be-checked) has the cure.

## The remote signer

The signer's record stays in front of a remote key, since a remote signer knows positions but not locks. Two things had to give. It signs votes,
not bytes, and when asked again it answers with its first timestamp, so the record takes the time from the reply after checking the signature.
And the first version hung up on any refusal. A test of restarts then showed that CometBFT's own signer never dials again after a hang-up, so a
refusal now only pauses the requests.

The first version also asked before it saved. A node that crashed between the signer's reply and its own sync forgot a vote that the signer
remembered. If it then wanted another one there, such as nil after a timeout, it was refused for ever, and a round that needed it never ended.
So the question is now saved first, and asked again after a restart. That costs a second sync for each vote.

## A journal that grew slower with every block

The journal keeps 4,096 blocks, and forgot the older ones by a range deletion from 0. Pebble cuts such deletions into pieces at each other's ends, so
from block 4,097 on each read cost the square of their number, and no test ran that far. `BenchmarkSegment/1` allocated 23 kB a block over 4,000 blocks,
and 1,003 kB over 5,000. Deleting key by key, it allocates 23 kB over 12,000.
