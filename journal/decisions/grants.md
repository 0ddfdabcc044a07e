# Grants: a signer's guard for votes that are made ahead

## The problem

With [three heights in flight](heights-in-flight.md), the node key signed round 0's proposals and prevotes, since a consensus key cannot sign ahead. [A review](../runs/review-of-tests-for-heights-in-flight.md) found that promises had become weaker than in `ee4f8228`.

| Weaker | Now |
|---|---|
| A remote signer did not prevent a second first prevote from a second machine, a rollback or a fail-back. | It does. |
| Nor from a resumed snapshot of memory. | **Only in part:** see below. |
| A key could sign two first proposals after a restart, and none was ever evidence. | A key makes one on each parent, across restarts too, and a second is reported with its proof. |
| The node keys of a third could make two first polkas, and halt the chain until operators acted. | They make no vote. [They could do the same with fences](../runs/attacks-on-the-core.md), which is mended for remote signers. |
| A quorum's node keys could excuse deadlines, stand in for a late copy, or give a recovering key its lock. | Those take a polka that the consensus keys have granted. |
| A failed round cost a round at each of two more heights. | It costs its own, since a prevote ahead waits for its parent's polka. |
| A validator with over two thirds may need its operator after a start. | **That stays,** since it otherwise [forks the chain](../bugs/consensus/quorum-key-forks-after-a-fail-back.md). |

## The options

| Option | Verdict |
|---|---|
| Keep the node key, and fall back to later rounds when first prevotes conflict | Impossible, by argument. With untrusted prevotes, round 0 decides in one guarded step. If f+1 have precommitted X and f+1 Y, either may have a certificate with the help of the f faulty, and no later round can tell which. That is the known bound of 5f−1 validators for two-step consensus. |
| Follow each first prevote with a guarded one, off the critical path | It comes after the precommits that it should have guarded, so the same split arises. |
| Let the consensus key prevote, at the open height alone | It restores everything. It was measured as "proposals ahead": a p99 of 440 ms against 276, much of which was a queue that pacing has since removed. It still leaves two trips and two signatures in each height. |
| Sign the prevote for h+1 in the unused place of round 1's proposal at h | Guarded, also against snapshots. But it puts a second signature into the serial chain of precommits. After a failed round that place is gone, and a second place would not be guarded against the first. Not built. |
| Carry the prevote in the precommit below | A remote signer guards only 20 spare bits of it, in the time. |
| **Let the consensus key grant a key for each eight heights, at a fixed position** | Chosen. [The design](../../docs/design/consensus.md#grants) has the rule, and `spec/grants.pml` searches it in 3.5 million states. |

Safety needs only one thing of a first prevote: that an honest validator makes at most one at a height. A grant reduces that to one signature at one position, which the record, the memo, fences, stints and remote signers all guard already.
So the quiet heights, the memo's note of prevotes, the alarm for two polkas and its operator's procedure are gone, with their parts of two models.

## What it costs

`trial` ran 4 validators 80 ms apart, at 1,000 transactions a second and with heights of 50 ms, for 20 s of calm. They had four cores of their own, but shared a busy disk. The remote signer is CometBFT's own, padded to 10 ms a request (`--signer-ms 10`).

| p50/p99 in ms, three seeds | Local keys | Remote signers |
|---|---|---|
| Before grants, and before [the pace](pace.md) | 230/314, 227/292, 226/288 | |
| Grants, before the pace | 231/286, 230/382, 232/372 | 274/394, 266/416, 274/346 |
| Grants and the pace | 220/276, 232/340, 233/324 | 234/304, 239/298 |
| And a grant that shares a vote's syncs, and one save for a remote's precommit | 222/286, 222/298, 230/960 | 233/300, 250/334 |
| As built: grants, the pace and that one save | 280/430, 224/292, 231/434 | 244/352, 236/416, 234/436 |
| The same, later | 218/324, 218/396, 264/2,820 | 226/366, 233/498, 235/304 |
| The same, with every file in memory | 210/254, 207/256, 215/262 | 217/262, 224/280 |

The goal is a p99 at most a quarter higher with such signers. With the files in memory it is 3% and 9% higher. On the shared disk the six pairs of the finished code range from far lower to 42% higher, and two of them miss the goal,
but local keys alone vary by more than that. **So the goal holds without the disk's noise.** It later held [on a disk of its own, at 30,000 a second](../runs/peak-signers-and-first-version.md#steadyjson). The median rises by 3 to 17 ms in the six pairs whose local run had no stall, and a height takes about 69 ms in place of 56.
The host stole a quarter of the time in the run of 2,820 ms, and the cause of the 960 was not traced. Three runs are missing because their time on those cores ran out.

A restart forfeits the granted keys for up to 11 heights. After a restart of all, each of those takes a second round: 200 ms in place of 50. Keeping the key in the memo would spare that, but would put it in a file again.

## What failed

- **One first proposal at a height.** It made evidence simple. But any proposer could then show its successor a twin of its last block, and take over the next term as its deputy. A granted proposal now names its parent in its time, which nothing else used.
- **Letting a proposer without a grant pass its turn.** By reading: after a restart of all, the passes would also vacate the first four rounds. It precommits nil instead, unless the chain goes on without it.
- **Passing a successor that had voted nil.** The wait for it ended, and so did its own round: 21 failed rounds after a restart of all, where 11 suffice.
- **Signing the grant together with the precommit.** It saved three syncs in eight heights, and gained nothing that could be measured. With a slow signer it put a second signature on the precommit's path, and `TestBlocksDoNotQueueBehindSlowPrecommits` failed.
- **Precommitting on a first polka without an own verdict,** as CometBFT does. It is sound again, but the granted keys lie in memory, and the rule costs nothing.

## A snapshot of memory

A resumed snapshot has its memo and its granted keys, and `grants -DSNAPSHOT` shows the double prevote. With a remote signer that is all that it can repeat, at no more than 11 heights above its own. With a local key it can repeat any vote, as it could in `ee4f8228`.
These ways to notice a resume were considered, and not built:

| Sign | Why it does not suffice |
|---|---|
| A generation ID of the virtual machine | The machine that we looked at has the ACPI device, but no `/dev/vmclock0` from which a process could read a counter. Others have no such device, and nor has a checkpoint of a process. |
| A jump of the wall clock against the monotonic one | Both resume where they stopped. The jump comes when the time is next corrected, and a pending timeout signs before that. |
| Fences and stints | The snapshot is the same run, and has the same ones. |
| Greeting a quorum again once all links have been replaced | The most promising, since the peers reset the old connections, and nothing leaves over those. But a liar can keep its own alive. It would also add a round trip and a wait for execution to each validator that wakes from a pause, when the quorum may need it. |

What was built is smaller. A snapshot is behind, so it must ask for certificates, and **each answer that brings some now shows the key's latest vote.** Before, only a greeting did, or a certificate that happened to hold its precommit.
`TestAResumedSnapshotLearnsOfItsLaterVotesFromThoseWhoBringItUpToDate` failed without that: the snapshot voted on by its old record. It now gives the record up, and waits for a fence.
The vote must be heard before the certificates: in the other order the test failed once in 30 runs, and in this one in none of 100.
That is no guarantee. It can still sign at its old height, though over dead connections, and a liar can bring it certificates without that vote.
