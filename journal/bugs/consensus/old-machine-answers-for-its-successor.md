# An old machine answered for its successor

**How it showed.** A validator had moved to a clean machine, and the old one had missed its last height. That one ended another's `recover-signer` over 80 heights below the tip, which then gave an old balance as the newest. It also passed for the witness of a rollback.

**Found by.** A model-run test of the known limits at 5083a1bd (K37, and a case of K44).

**Cause.** An answer was filed under its slot. One hidden height, which is harmless within an era, there hides all that the next keys have decided.

**Fix.** An answer to a greeting names the node keys that share its record, the waiting one included. It counts as testimony, or for a recovery, only if it has the slot's key of two heights above the tip. A blackout during a change in place so needs no operator.
The asker requests that addition, and asks again without it if an earlier release refuses.
For reads, no answer renews the lease while the open height is the last of its roster.

The keys are the machine's own word, so a thief of retired keys still counts as faulty there.

**Cost.** If the chain needs a validator that reboots at just that height, while over a sixth moves to other machines, it [waits 15 s](reboots-before-a-move.md). While the chain stands there for over 5 s, no node answers for the newest state.

**Tests.** `TestAnOldMachineEndsNoRecovery`, `TestAKeyThatIsAboutToRetireIsNoWitnessForItsSuccessor`, `TestTheWordOfARosterThatIsEndingRenewsNoLease`. `TestABlackoutAtTheLastHeightOfAKeyThatIsReplacedInPlaceNeedsNoOperator` and `TestAnEarlierReleaseIsStillGreeted` guard the cost.
