# A follower refused as backlog a bundle that it had itself admitted

**How it showed.** A client sent a bundle to a follower, was told that it was admitted, and sent the same bytes 100 ms later. The payer's limit had been reached in between, so the answer was `BACKLOG`.
Of 60 bundles with that last answer, 55 applied. A client that signs anew then pays twice.

**Found by.** A tester of the promises, with real processes.

**Cause.** [The refusal was withdrawn](admitted-bundle-refused-as-backlog.md) only for what is in a batch on the node. A follower is sent no batches, and a validator has none yet for what waits in its intake or has been handed off.

**Fix.** The API asks `Lanes.MayBeOnItsWay`, which also looks at the intake, and at the bundles that a follower has passed on. A follower notes each before it calls the validator, and forgets it when it is ordered or expires,
or if every such call was refused. A call that fails is no refusal. The retry is then checked and passed on like a new one, so nothing is called admitted from memory.
`Lanes.Holds` is as it was, since clients learn from it that a validator has let them down.

**Tests.** `TestAFollowerRemembersABundleUntilItIsOrderedOrExpires`, `TestAFollowersMemoryIsBoundedAndForgetsNothingThatWasAdmitted`, `TestAValidatorRemembersWhatWaitsOrIsHandedOff`, `TestARetryOfABundleThatNoLaneHoldsYetIsSubmittedAgain`.

**Cost.** A follower remembers at most 262,144 bundles, in about 25 MB, and looks at each once a height. Beyond that it refuses new bundles as `OVERLOADED` until some are ordered or expire.
A validator that admits that many within a window, and drops them, can bring that about. `TestAValidatorThatDropsWhatItAdmitsCannotShutAFollower` is expected to fail. No format changes.

**Still open.** The memory does not outlive a restart: `TestAFollowerThatRestartsKnowsWhatItHasPassedOn`. That would take a sync before each answer, or no `BACKLOG` for a window after each start, and neither was tried.
A submission that has not been answered yet counts as one that is sent again.

**A bug in the fix.** A tester of it, with real processes, sent bundles to a follower and hung up at once. The calls were cancelled, so the bundles stayed remembered and were never ordered. In 20 s one client filled the memory, and everybody's bundles were `OVERLOADED`.
A follower now lets a call run to the validator's answer, for two seconds at most, once it has noted its bundles: `TestAFollowerPassesOnEveryBundleThatItRemembers`.

## The memory is gone again

No memory survives an emptied disk, a validator could fill it, and whoever holds the bytes can submit them elsewhere. So no refusal promises anything now.
A follower says `OVERLOADED`, and so does a validator for any expiry that an earlier run could have admitted. The field `backlog` tells a client to wait all the same:
heeding the delay of every `OVERLOADED` would have held up transactions that the next validator takes at once.
