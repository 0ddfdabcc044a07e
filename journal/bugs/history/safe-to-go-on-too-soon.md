# A node called it safe to empty the next disk while history was still on its way

**Found by.** A model's reading of the documents at 5083a1bd (K54), and of the code after [the first fix](timer-gave-a-keeper-up.md).

**How it showed.** `/readyz` passed during a backfill, so a rolling replacement that goes by it would empty every disk in turn. `status --wait` passed on the node that had the only copy while another was fetching it.
It also passed while a start was still reading suspect batch files, and while only an absent peer might have missing results or a damaged height.

**Cause.** Only the new disk was asked, and only about whole heights.

**Fix.** Plain `/readyz` now passes when `status --wait` would. A validator that another asks for its inventory asks all what they hold and want, once a second until nobody wants any of its heights.
Those that are wanted, and that others with over a third of the power do not hold, count in its own `backfill_heights`. So do the two other cases.

**Cost.** A load balancer must name its applications, or it drops a node during a backfill. Where the honest others have no more than a third, one liar can hold `status --wait` until it is written off.
The requests have a topic of their own, which an earlier release refuses.

**A second fix.** The keeper learnt of a want up to two seconds late, or twelve if it had long been asked in vain. It knew nothing of a new disk that had not yet jumped. So its check could still pass too soon.
Now a check that would pass first asks all validators, and goes by answers to requests that were sent after it came. `status --wait` ends with that check.
A validator that is over three heights behind counts as wanting the rest, and one in reach that has not answered as wanting all. Checks share their requests, which go out at most twenty times a second.

It costs such a check up to 50 ms and a round trip, or 10 s if the verdict depends on a peer that hangs. Checks that name applications ask nobody.

**A third fix.** A validator that was down counted as wanting only what it had last said, so the sole keeper of some heights passed while the other might have been emptied.
If it counted as wanting all, a dead one would hold whichever node had pruned least. So one with power that is out of reach now counts as wanting what this node would fetch to a new disk (`Store.Lasting`):
what its retention covers, less one step of pruning, by which like stores may differ, and all that an archive claims. Where the others hold the same, as with equal settings, all go on passing. With a retention by size, one with a new disk fails until it first prunes (vernier-3).
Peers that refuse the request are taken to hold those heights, or else one dead validator would stop a rolling upgrade at its first node.

While a validator is down, this costs the plain check on a node that keeps more than the others, or whose peers in reach have no more than a third. It lasts until that validator is back, removed or written off.
Each validator that has been checked then asks the others once a second.

**What it cannot know.** Nobody can ask a dead validator for its retention. If that is longer than the keeper's, it would also have fetched the heights that the keeper's own retention is about to delete.
Nor does the check say that a quorum would remain. So the handbook still says to empty no disk while a peer is down. Plain `status` shows the last answers.

**Tests.** `TestOnlyALoadBalancersCheckPassesDuringABackfill`, `TestAHeightIsNeededWhileOneWantsItAndNoThirdHasIt` and `TestAValidatorSaysThatItsDiskIsNeededUntilAnotherHasFetchedFromIt`.
For the second fix: `TestACheckSeesWhatTheOthersNeedAtThatMoment`, `TestAHealthCheckAsksTheOtherValidatorsBeforeItPasses` and `TestAWaitEndsOnlyOnceTheNodeHasAskedWhetherItIsNeeded`.
For the third: `TestASoleKeeperIsNeededWhileAnotherValidatorIsDown` and `TestAPeerMayHavePrunedTheOldestHeightsUnlessAnArchiveLacksThem`.
