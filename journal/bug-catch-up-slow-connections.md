# Honest peers on slow connections were all passed over

**How it showed.** Beside a third that proposes full cuts, a node with 34 Mbit/s a connection fetched at 40% of the chain's pace, in simulated time.

**The cause.** A peer that took over 0.95 s for a page rested for a minute. Every honest peer did, so half of the bytes were fetched twice.

**The fix.** No bound says which speed is honest. A peer rests for as long as it took, and for a minute only if another has overtaken it. `TestFullCutsAreFetchedInTimeOverManySlowConnections` takes 10 s of its 12.6, where it took over 30.

`TestOnlyAPeerThatIsSlowWithoutCauseIsPassedOver` tested the bound, and went with it. Its successor is `TestOnlyAPeerThatIsOvertakenWithoutCauseIsPassedOver`, which makes real requests and also demands each rest exactly.
It has the same four cases and three more. One answer differs: a peer that has waited for the node's debt rests for as long as it took, and rested not at all.

**What it cost.** A slow peer that nobody overtakes is asked again sooner.

**What is still open.** Four cuts are fetched at once, so below about 27 Mbit/s a connection the node stays behind: `TestFullCutsAreFetchedInTimeOverVerySlowConnections` is expected to fail.
Five or six at once need more memory, and were no steadier. No number helps a link that carries less than the faulty can commit. Only a bound on cuts that name old batches again would.
