# An application never came back, although a peer had what it needed

The promise is that it does "while some peer still has its state or the history to replay it". It was broken in three ways.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| Every validator had lost the state, and two archives had it. | A follower was asked only for a height that some validator had pruned. | It is also asked once no validator in reach is left to ask. | `TestAnApplicationIsRestoredFromAFollower` |
| A copy of its files was put in place under a running node, which went on seeking a snapshot. | The search kept the height that it had begun with. | It looks at the application each second, and ends if that has another height. | `TestAnImportEndsWhenTheApplicationComesBackWithAnotherState` |
| It could get no snapshot, and its own node had pruned. Three peers had every height. | A backfill never went below what pruning had cut. | Such an application reopens that gap. Its driver lowers what history keeps for it before the search, and not only after. | `TestAnApplicationThatGetsNoSnapshotReplaysWhatItsNodeHasPruned`, `TestAnApplicationThatLostItsDataIsReplayedFromAPeersHistory`, `TestAnApplicationThatLosesItsDataBesideARunningNodeIsReplayedFromAPeersHistory` |

**Found by.** The review of b06c467: the first two ways by its audit with real processes, and the third with a test of history.

**Cost.** A request that every validator declines now reaches the listed followers too. A reopened gap may be the whole chain, as far as [the disk has room](backfill-filled-the-disk.md).
An ABCI application still takes no snapshot on a follower's word, since its chunks cannot be checked. It replays.

**A height that only a follower has.** The same rule lets a validator fetch a height that all validators have lost, and none has pruned: `TestAValidatorGetsAHeightThatOnlyAFollowerHas`.
The simulation halted on that in seed 5840. It counted the follower's copy as one that was left, but, unlike a real node, told no validator that it had a follower. It now does, and the seed's story is the same until the follower is first asked.
Its engines are told too, so that a simulated recovery waits for the follower as a real one does.
