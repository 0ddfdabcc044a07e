# A returning validator panicked once a roster had changed and changed back

**How it showed.** The council set a validator's power to 0 and later restored it. Another validator, which was down meanwhile or started on an empty disk,
exited with `panic: failed to reconstruct vote set from commit`, in 27 of 27 starts on an empty disk. The second start succeeded, so a supervisor hid it.

**Found by.** A record of clients' requests under faults and amendments, at ee4f8228.

**Cause.** Call the rosters A, B and A again. The node knew only the first A. The newest certificate verified by that, so the engine jumped there.
Then the link to B arrived and the session started afresh. It took B for the tip's validators, and CometBFT panicked on the tip's precommits.

**Fix.** A session does not start while the book gives the tip's height other validators than its header names. The engine waits for the next link,
and meanwhile takes any higher certificate that verifies, as a follower does.

**The mistake's other places.**

- A power that is raised and lowered again reorders the validators, and did the same. So does any roster B whose hash differs.
- A certificate that waited just above the tip was verified by A and then taken in by B, which ended the node with an error. It now becomes the tip, and the session waits.
- `Verifier.Roll` named a certificate's signers by the wrong roster, so catch-up preferred the wrong peers. It now fails with `ErrUnknownRoster`.
- A follower runs no session, and only collects certificates. The test shows that it goes on. A start with such a tip on disk already asked for the links.
- The Go client withdraws a certificate that a new link disproves, and takes it back when a later link restores its signers (`Verifier.review`). It needed no change.

**Test.** `TestANodeReturnsAfterARosterHasChangedAndChangedBack`, which panics without the fix.

**Cost.** None.
