# A grant made tmkms refuse the next precommit

**Found by** a model that checked the node against the sources of the programs that it relies on (outside-1).

**How it showed.** With two of four keys behind tmkms's guard, the chain stood at height 8 with no fault at all. ee4f8228 ran on.

**Cause.** A grant is a proposal in round 0 with a made-up block, and the precommit of that round names the real one. tmkms refuses two statements in a row of one round that name different blocks, whatever their steps.
The tests' signer had only CometBFT's guard, which compares blocks within one step. The node asks for a refused vote for ever, so the round never ended.

The same guard refuses two more things, which the report did not have. At height 1 the consensus key prevotes right after its first grant. And in any later round a key may prevote its locked block and then precommit another, which ee4f8228 did too.

**Fix.** After each grant a remote key signs a nil prevote, and the node throws that signature away. tmkms's source allows a block, then nil, then another block.
If that prevote has not reached the signer, the refusal of the precommit has it sent again. That also frees a chain that 4d36357a has halted above height 1.
In the other two cases the key votes nil in place of the second block. If its lock forbids a nil prevote, it makes none.

A nil prevote of round 0 would be harmless even if it got out, since it can release no lock. It would look like an equivocation, which is why no record has it.

| Also considered | Why not |
|---|---|
| Give the grant a round of its own, as the report proposed | The nodes of 4d36357a check the grant's position, so it needs a vote of the council, which a halted chain cannot hold. Around the change a height could also have two grants. |
| Send the nil prevote only after a refusal | That puts three requests into every eighth precommit, and each time tmkms logs an attempt to sign twice. |
| Vote nil after any refusal | Refusals are not signed, so a stranger at the signer's port could change a vote. |
| No grants for remote keys | It was measured before, at a p99 of 440 ms against 276. |

**Cost.** A remote signer signs ten times in eight heights, where it signed nine times. Height 1 takes a second round if the quorum needs a remote key. Local keys are not affected.

**What is left.** tmkms itself was not run, only the rules of its guard. It hangs up on a request for an earlier round, and gives no words. So a recovery cannot skip the rounds that only tmkms remembers, and its operator repeats `recover-signer`, as the handbook says of other signers.

**Tests.** The remote signer of all tests and trials now has both guards. `TestARemoteIsAskedForOneBlockInARound`, `TestARemoteThatHasSignedOnlyTheGrantComesToPrecommit` and `TestGuardedRemotesDecideTheHeightsOfTheirGrantsInOneRound` are new, and fail without the fix.
