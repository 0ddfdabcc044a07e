# A key that was yet to start vouched to itself

## The problem

A second reader found it in [the mend of 739e1727](next-key-vouches.md), by asking where else a machine stands for its slot. That mend covers the answer to a greeting.
`Engine.Current` and the lease still added the slot's power for the node itself, and the node confirmed other validators' leases.

So a clean machine, a laggard and one liar of four are a quorum, while the old machine goes on with the liar and the fourth. The two quorums share no honest machine.
With real engines in fake time, the clean one was current at height 10 and the chain was at 30, in 20 runs of 20: `TestAKeyThatIsYetToStartDoesNotVouchToItself`.

It would then serve an old state as the newest, which we did not stage on real processes. By reading, nothing is signed on that ground: its keys have no vote yet, and it vouches to no other.

## The mend

The node now asks `voter.hasKeysAbove` in all three places, and a test fails without each.
In return, a clean machine is current only with a quorum of others until its keys are due.

With it, the engine's short tests, those of `standing` and five handovers on real processes passed. No seeds were swept.
