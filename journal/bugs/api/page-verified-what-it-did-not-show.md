# The page called a false balance verified

Found by a model-run test at 5083a1bd (proofs-7 and leads-10).

A node changed a reply's `fields`, and the page showed 666.00 USD above "Verified".

**Cause.** It showed `fields`, judged absence by `value`, and verified only `value_text`.

**Fix.** It compares the bytes and the amounts, and draws the fields again from the proven bytes and the charter's schema. Without such a schema they have no names. Memos are drawn from the proof too.

**Test.** `TestThePageDrawsWhatItCallsVerifiedFromTheProof`.

**A second find** (quay-8, by a model-run test at 720fe602). The page verified whichever transaction or height the node answered with, and let a node leg pass for an application's. It now compares both with what was looked up, and says what is only the node's word if there is no sender.
Test: `TestThePageVerifiesOnlyWhatWasLookedUp`.
