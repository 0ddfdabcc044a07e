# `amend` called a change announced when another motion had passed

**Found by** a model-run test of the operator's tools at 5083a1bd (operator-6).

**Cause.** It took a motion without votes for one that had passed, and any pending charter for its own. But all votes lapse when any motion passes.

**Fix.** It reads the newest charter, at or above the height of the votes, and fails unless that has each of the motion's changes. A motion of grants alone changes no charter, and is not said to have passed either way.

Its review now also puts a `grant` into words (K98), and advises `quarantine` beside an upgrade (K76).

**Tests.** `TestAnotherMotionsCharterIsNotTakenForOnesOwn`, `TestAReviewNamesAGrantAndAdvisesQuarantine`.
