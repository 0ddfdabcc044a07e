# A key in its last height vouched for its successor, and the chain forked

## The problem

We found it while adding a change of keys to `spec/handover.pml`. One of four validators moves to a clean machine, with new keys from height S.
Its old machine and a laggard, both honest, are cut off at S−2. The victim signs up to S+12 with the successor and a traitor, and is wiped.
Now the old machine, the laggard and the traitor vouch, so the victim abstains only through S. With real engines in fake time, S+12 was then decided twice, in 3 runs of 3.

The bound of two heights rests on two quorums of one roster sharing an honest validator. `isVouched` weighed by the roster two heights above the tip,
but took the keys of the height before. The quorums then shared a slot, and no machine.

No sweep of seeds had shown it. It takes a move, a partition at one exact height, a traitor and a wipe.

## The mend

An answer counts in a roster only if it was given with that roster's keys (`greeting.speaksIn`). That holds for the quorum that vouches, for the one that
ends the wait for witnesses, and for the signatures that make a block fresh. We found the last by reading, and staged no fork through it.

It costs no height. The rule differs only while the tip is S−2, and a wiped key would have sat out S−1 and S anyway. It may now sit out S+1 too.
`TestAKeyThatIsAboutToRetireDoesNotVouchForItsSuccessor` fails without it.

## What stays

- **`Engine.Current` still counts the old keys,** since nobody votes before it is known. Under the new rule, a network that restarts at S−2 while a third changes keys would never decide S−1.
- **A thief of the old keys counts as faulty** toward a node whose newest certificate is below S−2. That node cannot tell a chain that is still there from one that has gone on.
- **`recover-signer` takes the operator's word** that those who answer remember, and an old machine does not.

They stand under [limits](../../../docs/known-issues.md#limits).
