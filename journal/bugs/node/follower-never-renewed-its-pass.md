# A follower never renewed its pass

**Found by** the design of [relays](../../decisions/relays.md), which left it out (K97).

**How it showed.** A follower lost its feed after 90 days, or as soon as its validator left or changed its node key.

**Cause.** Only `megablock pass` asked for one.

**Fix.** That command saves its flags, and the node repeats it when 60 days are left, when the sponsor's key is on its way out, and while nobody feeds it. If the named nodes give none, it asks the other validators.
To renew on the strength of the old pass would have needed no file. But a pass that a thief has got would then outlive the stolen credential for good.

**Cost.** The follower must be able to read its member's credential. After a change of keys it is unfed for up to 30 s. A pass from an earlier release needs the command once more.

**Tests.** `TestAMembersFollowerOutlivesItsFirstPass`, `TestAFollowerGetsItsNextPassFromAnotherValidator` and `TestAPassIsNotRenewedWithoutTheCredential`.

## Two faults of the renewal

**Found by** a model-run test of the operator's tools at 9270abea (lever-1 and lever-2).

**A removed validator that still ran went on giving passes.** It had not learnt of its removal, so each renewal succeeded, and the follower never asked another. A validator that is not current now gives none, once the chain has begun.
So nobody gets a pass during a halt. `TestAValidatorThatIsCutOffGivesNoPass` shows it.

**The handbook's backup left out `pass.json`,** so a restored follower never renewed. Its command now takes that file.
