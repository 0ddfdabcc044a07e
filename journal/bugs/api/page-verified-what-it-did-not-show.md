# The page called a false balance verified

Found by a model-run test at 5083a1bd (proofs-7 and leads-10).

A node changed a reply's `fields`, and the page showed 666.00 USD above "Verified".

**Cause.** It showed `fields`, judged absence by `value`, and verified only `value_text`.

**Fix.** It compares the bytes and the amounts, and draws the fields again from the proven bytes and the charter's schema. Without such a schema they have no names. Memos are drawn from the proof too.

**Test.** `TestThePageDrawsWhatItCallsVerifiedFromTheProof`.

**A second find** (quay-8, by a model-run test at 720fe602). The page verified whichever transaction or height the node answered with, and let a node leg pass for an application's. It now compares both with what was looked up, and says what is only the node's word if there is no sender.
Test: `TestThePageVerifiesOnlyWhatWasLookedUp`.

**A third** (jetty-3, by a model-run test at 9270abea). The page said "no such key" of records that exist. It sent raw text to every `singles_only` application, also one on the kit, and took an address without its `@` for a text.
It now goes by the schema, as the command does, and so does the API for `key_text`. It also refuses a key that does not fit its table. Test: `TestThePageCallsNoKeyAbsentThatItHasMisspelt`.
