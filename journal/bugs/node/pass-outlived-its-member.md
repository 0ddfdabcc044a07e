# A removed member's follower read and submitted for 90 days

**Found by** [a model-run attack on followers](../../runs/attack-on-followers-and-reads.md) (K1).

**Cause.** A pass is checked by its signature and expiry alone, and only the validator that gave it knows who its members are.

**Fix.** That validator refuses the seat at once. Any other node asks it before it gives a seat, and every 5 s afterwards, by way of its own sources. The answer is signed over a nonce, so nobody on the way can forge or replay one.
Passes keep their encoding, so those that were given before the fix can be revoked too.

A short life with renewals was the other choice. The follower would then need its member's credential, and would lose its feed whenever its one validator is down.

**Cost.** One signature at the validator for each seat and 5 s. A first seat takes up to 1.5 s longer while that validator hangs.

**What remains.** While the validator is out of reach, a node goes by its last answer, or by the pass if it has had none since its start. A pass names a member and not a credential, so after a theft the member must be renamed.

**Tests.** `TestARemovedMembersFollowerSubmitsNothing`, which was marked as failing, and `TestEveryNodeStopsFeedingARemovedMember`.

**Why that stays.** A node cannot tell a silent validator that has removed a member from one that has not. To refuse would cut off every follower whose one validator is down, and all whose passes are from before [renewals](follower-never-renewed-its-pass.md).
