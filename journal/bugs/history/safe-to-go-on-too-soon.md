# A node called it safe to empty the next disk while history was still on its way

**Found by.** A model's reading of the documents at 5083a1bd (K54), and of the code after [the first fix](timer-gave-a-keeper-up.md).

**How it showed.** `/readyz` passed during a backfill, so a rolling replacement that goes by it would empty every disk in turn. `status --wait` passed on the node that had the only copy while another was fetching it.
It also passed while a start was still reading suspect batch files, and while only an absent peer might have missing results or a damaged height.

**Cause.** Only the new disk was asked, and only about whole heights.

**Fix.** Plain `/readyz` now passes when `status --wait` would. A validator that another asks for its inventory asks all what they hold and want, once a second until nobody wants any of its heights.
Those that are wanted, and that others with over a third of the power do not hold, count in its own `backfill_heights`. So do the two other cases.

**Cost.** A load balancer must name its applications, or it drops a node during a backfill. Where the honest others have no more than a third, one liar can hold `status --wait` until it is written off.
The requests have a topic of their own, which an earlier release refuses.

**What is left.** The keeper learns of a want up to two seconds after it is asked, or twelve if it has long been asked in vain, and forgets an absent peer's at a restart. It knows nothing of a new disk that has not yet jumped.
So the handbook still has the operator wait on the new disk.

**Tests.** `TestOnlyALoadBalancersCheckPassesDuringABackfill`, `TestAHeightIsNeededWhileOneWantsItAndNoThirdHasIt` and `TestAValidatorSaysThatItsDiskIsNeededUntilAnotherHasFetchedFromIt`.
