# A removed member's follower read and submitted for 90 days

**Found by** [a model-run attack on followers](../../runs/attack-on-followers-and-reads.md) (K1).

**Cause.** A pass is checked by its signature and expiry alone, and only the validator that gave it knows who its members are.

**Fix.** That validator refuses the seat at once. Any other node asks it before it gives a seat, and every 5 s afterwards, by way of its own sources. The answer is signed over a nonce, so nobody on the way can forge or replay one.
Passes keep their encoding, so those that were given before the fix can be revoked too.

A short life with renewals was the other choice. The follower would then need its member's credential, and would lose its feed whenever its one validator is down.

**Cost.** One signature at the validator for each seat and 5 s. A first seat takes up to 1.5 s longer while that validator hangs.

A pass names a member and not a credential, so after a theft the member must be renamed.

**Tests.** `TestARemovedMembersFollowerSubmitsNothing`, which was marked as failing, and `TestEveryNodeStopsFeedingARemovedMember`.

## While that validator is away

**How it showed.** A node went by its last answer, or by the pass if it had had none since its start. So a follower that was removed long ago was fed again wherever it had not asked before, whenever its validator was down.
On four real validators it reached the tip.

**Fix.** Each validator signs a *roll*: the time, and a hash of each member's name. The others fetch it every second, or every 5 s among 100, and get that of a silent validator from each other.
A validator that gets no answer to an inquiry gives one by the roll, under its own key. A roll says nothing of a later pass, and never undoes the giver's own word of a removal. A node with no answer at all admits nobody.

| Rejected | Why |
|---|---|
| Refuse whenever the giver is silent | One crash would cut off all its members' followers. |
| Ask whether others have a member of that name | Each validator names its own. |
| A signed notice of each removal | A validator whose file was edited while it was stopped knows of none. |
| Give followers the rolls | Every member could test guesses at the others' names. |

**Cost.** Validators can test guesses at the names of each other's members. Each makes up to 20 more calls a second, with a signature each.
Rolls are in memory: if all other validators are down at once while the giver is away, its passes get no new seat until it is back. Those followers then ask the others for a pass. So it is at a follower whose validators have an earlier release.

**Tests.** `TestANodeThatNeverHeardOfARemovalFeedsNoRemovedMember`, which was marked as failing, `TestARemovalHoldsWhileTheGiverOfThePassIsAway`, `TestARollSaysNothingOfWhatCameAfterIt` and `TestOnlyValidatorsSpeakOfMembers`.

**A bug that this fix brought.** A giver that still runs 5083a1bd answers no inquiry and signs no roll, so upgraded nodes seated none of its passes, and a member's third follower was not fed. A model-run test of the upgrade found it (gauge-1).
That release ends no pass early. So a validator without a roll now lets the pass hold if the giver itself says that it has no such topic: `TestAPassHoldsWhileItsGiverRunsAReleaseThatKnowsNoRemovals`.

**Still open.** The same test showed the cost of rolls in memory on real processes (gauge-2): `TestAPassHoldsAfterABlackoutFromWhichItsGiverStaysAway` is expected to fail.
To let a pass hold without a roll would feed removed members again. The cure is to save the rolls, and to trust a saved one only once the peers have been asked for a newer, since a disk may be old. That was not built.

## What no program can mend

Take a validator that is cut off from all others. In one run it then removes a member, and in another it does not. Every other node gets the same messages in both, and so feeds that member's follower in both or in neither.
A pass is promised to hold at every node until it expires or its validator leaves, and one validator's fault may stop no service. So they feed it. `TestARemovalThatNoValidatorHearsOfEndsTheFeed` shows that, and is expected to fail.
Peers ask for the list every 1 to 5 s, so a removal in the last seconds before the cut is lost too. Sending it at once would shorten that time and not end it, since the last message can be lost.
