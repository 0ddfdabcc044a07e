# What the engine adds to a height

Steps 4 and 6 have since gone with [CometBFT's log](termination.md), and the order of proposers has been replaced by [a draw](proposers.md).

## The problem

With 100 validators 80 ms apart, a proposal took 145 ms to be decided. Three trips are 120 of them, and the rest was put down to
executing. Once the next proposer builds during the vote, all that the engine adds is paid twice: in a receipt's latency, and in the period.

`BenchmarkHeights` could not say how much that is, since its 100 engines fight for the cores. `BenchmarkCriticalPath` runs one real
engine on four threads and a real disk, and plays the other 99. Its chain takes no time. It showed **22 ms** a height.

## Steps

Medians of 100 heights in ms, each the mean of two runs, on a machine with a load of about 40. A third run, at a load of 76, was too noisy to use.

| After this step | Proposal to prevote | Prevotes to precommit | Precommits to certificate | Sum |
|---|---|---|---|---|
| At first | 7.6 | 7.9 | 6.6 | 22.2 |
| 1. Keys that remember | 3.5 | 6.1 | 4.7 | 14.3 |
| 2. The signer syncs data only | 3.4 | 5.5 | 4.8 | 13.8 |
| 3. The certificate is announced before its sync | 3.4 | 5.5 | 3.5 | 12.4 |
| 4. The prevote is signed beside the log's sync | 2.5 | 5.8 | 3.7 | **11.9** |

1. CometBFT checked each vote on its one goroutine, and each precommit again in the next block, as did our own check of that block. The inbox now checks a vote
   on the goroutine of its connection, and so on all cores and also while the chain verifies. CometBFT is given public keys that remember their last eight good signatures.
   It still asks about every one, and a key that does not remember checks, so nothing is taken on trust. The state machine's CPU fell from 20 to 8 ms a height.
2. The signer overwrites a page in place, so `fdatasync` need not wait for the file system's journal.
3. A receipt never rested on that sync, since the node that gave it may lose its disk. It rests on a quorum's synced precommits and logs.
   The sync now runs beside that of the log's end marker, and both end before the next height begins. `TestALostCertificateIsDecidedAgain`.
4. CometBFT syncs its log before every signature. A precommit needs that, because it locks a block that the log must keep. A prevote does not: the signer's record
   prevents a second one. So the engine intends it as soon as the chain accepts the block.

Two more were measured apart, in three pairs of runs each at a load of about 50:

5. CometBFT's event bus has no buffer by default, so each vote waited for another goroutine. With one, precommits to certificate fell from 3.9 to 3.4 ms.
6. A proposal leaves before the log's sync, like the prevote. From the precommits to the next proposal fell from 10.7 to 9.0 ms, and the block is no longer built a third time to compare.

CometBFT's log has [since gone](termination.md), and steps 4 and 6 with it. The justification's sync stands where the log's did before a precommit.

## Around the engine

To verify a megablock, and again to apply it, the lanes synced the batch log twice: for the batches, then for the transcript. That is free when the log is
clean, as it often is with four lanes. With 100 it never is, so each call waited for other lanes' newest batches. Now it waits only if one of its own
entries is unsynced (`SyncEntries`). Beside a writer of 3 kB entries that slept 0.4 ms after each, two calls for a durable entry fell from 0.9 ms to 0.02 at
the median, and from 4.5 ms to 0.06 at the p99.

## Not done

- **Keys that accept everything,** since the inbox has checked. It would save a comparison, and make every way into the state machine a place to forget a check.
- **Checking votes in groups.** A commit's signatures took 32 µs each that way, against 43 one by one, and a group must wait for its last member.
- **Dropping the prevotes beyond a quorum.** They come when the engine is idle, and are how a second prevote gets noticed.
- A third of what the state machine spends on a vote is formatting a debug line that nobody logs. That takes a fork.

## A third paused

`BenchmarkHeights` with 33 adjacent validators of 100 paused, their links still up, took 1.33 rounds a height over 60 heights. Its times say nothing, for the reason above.
[The proposer order](pacing.md) never gives such neighbours two turns in a row, and a turn that is known to be lost costs two trips.

## Wrong guesses

- That CometBFT verifies the last commit at each of its three `ValidateBlock` calls. It remembers the block. The second check was our own.
- That the validator set could simply be given other keys. Its hash is in every header, and encodes only the types that CometBFT knows.
  Only the vote sets and the state's `LastValidators` get them, which are never hashed.
