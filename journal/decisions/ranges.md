# Ranges of a state

**The problem.** A copy that is behind has two ways back, a leap and a snapshot. Both need a peer to hold one height still, and a leap's pages can be checked only all together.
That gets worse as states grow. The aim is one way back, in which any peer serves any piece, and each piece is checked by itself against a certified root.

**What exists.** The store has both ends, and the node does not use them yet.

- A range is the keys whose hashes share a prefix of bits, so it is one subtree.
- `Store.Range` serves a range at any kept height, with the hashes beside its path. It sends either all of its entries, or the net writes since another height. If those are too many for one reply, it says so, and the asker takes the two halves.
- `Store.Absorb` applies a reply to a new version, and keeps that only if the subtree and the path give the root. The committed state is never touched.

A write that changes nothing is refused too, so that a peer cannot pad a true reply.

**The check.** `TestNoEditOfAReplyGivesAFalseRange` flips bytes, cuts replies short, and gives each reply for every other range. `FuzzRange` ran 141,000 inputs in a minute, and no reply gave a false range or changed the store.
The first run of the fuzzer made only 15 calls in its minute. With `-fuzzminimizetime 0 -parallel 3` it ran normally.

**What is left.** The calls in the applications' protocol, a fetcher that moves its target with the chain, and then the deletion of the leap and the snapshots. Serving has not been measured or tuned.
