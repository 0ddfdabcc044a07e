# The TypeScript client sent to a validator that was short of CPU

This is the first half of K138, which a model found by reading. Only the Go client left out a validator that calls itself busy, although the quorum may be waiting for it.

The TypeScript client now asks each node that it sends to for its status, at most once a second and in the background. It leaves out a busy one for 5 s, while over a third of the power is well. The cost is that one call. The gain was not measured.

The second half stays as it is. After a change of validators, a first call with a timeout of under 3 s can fail beside a silent endpoint, while the client compares its endpoints' chains. To shorten that comparison would let one impatient call switch off the check for a forged chain for the client's whole life.

Test, in `routing.test.ts`: "a validator that is short of CPU is spared, unless too few are well".
