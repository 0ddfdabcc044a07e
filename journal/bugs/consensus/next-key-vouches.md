# A key that was yet to start vouched for the one in force

## The problem

This mirrors [the retiring key's voucher](retiring-key-vouches.md). The first draft of `spec/handover.pml` let only the key in force answer for a slot.
But the mesh admits the next key from its announcement, and the greeting files each answer under the key in force.

So suppose that a validator's address leads to its clean machine during the notice, by DNS or `mesh.dial`, while the old machine still votes over its open connections.
The clean one has signed nothing, and vouches with any tip. With it, a laggard and a traitor, a wiped key that had signed at height 30 abstained only through 7, in 3 runs of 3.
Those were real engines in fake time. That the real mesh admits the key is from reading. The model shows the same with `NO_OWN_ERA`.

## The mend

A node now vouches only if it has its slot's keys for one of the two heights above its tip.

We first meant it to answer no greeting at all, and did not build that. A node that had put its new keys in place and then lost the last certificate would hold up every rebooted peer.

## What stays

Either machine's answer still passes for the other's as a witness. A validator that had signed through S+12 was rolled back to S−1. The old machine, a laggard and a traitor answered, and it signed again at S.
`TestAKeyThatIsAboutToRetireIsNoWitnessForItsSuccessor` stages that. It is a case of [the limit](../../../docs/known-issues.md#limits) that all answer and none shows the later votes.
