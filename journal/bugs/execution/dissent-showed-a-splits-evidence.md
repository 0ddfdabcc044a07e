# A dissent showed the height and evidence of an earlier split

**Found by** the audit at 9270abea, as a breach of P88.

**How it showed.** A validator saw a split at height 458 and dissented at 462. Its status named 458 and the split's file for the dissent, so the dissent seemed to have ended after a restart, which showed 462.

**Cause.** An application has one alarm. The split's stayed until the dissent's evidence was saved, up to 2 s later, and a split whose evidence was saved after that replaced it for good.

**Fix.** A dissent drops the alarm as it begins, and no other kind replaces its own.

**Test.** `TestADissentNeverShowsTheEvidenceOfASplit`.
