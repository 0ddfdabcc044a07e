# One dead application at a launch held up the charter, and left all others under rules 0

**Found by** a model-run test by an outsider at 5083a1bd (outside-11).

**Cause.** A validator did not vote for the first charter until every program had answered, and after 1,000 heights it voted for no program at all.

**Fix.** After 64 heights it votes for rules 0 for just those applications whose root no megablock has given. It goes by the chain and not by its own copy, so that the validators' votes agree.

**Cost.** An application that over a third of the power start later than that needs a motion to raise its rules.

**Test.** `TestASilentApplicationKeepsNoOtherFromItsRules`.
