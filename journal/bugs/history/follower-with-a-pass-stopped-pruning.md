# A listed follower with a pass kept validators from pruning

**Found by.** A model-run test of the operator's tools at 35f00689 (wrench-1 and wrench-1b).

**How it showed.** The validators that did not feed it called it an absent archive and kept all history. On a new disk their backfill waited for it.

**Cause.** [A listed follower counts as an archive until it is heard](listed-archive-forgotten.md), and one with a pass connects only to its two sources.

**Fix.** It calls each other validator with an empty claim: every 5 s while that accepts it, and otherwise after a pause that doubles up to ten minutes.

**Cost.** Each validator gets a handshake from each follower with a pass every ten minutes, and seven more after that follower's start. One that newly lists it, or was long away, may prune nothing for ten minutes.

**Test.** `TestAListedFollowerWithAPassKeepsNoValidatorFromPruning`.
