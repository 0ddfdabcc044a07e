# The page could not verify an honest node's long or unusual call

Found by a model-run test at 5083a1bd (books-11 and connectors-8).

It said "Not verified" of a call of over 400 characters, and "False" of printable bytes that are no call of the kit.

**Cause.** It parsed the node's shortened and quoted text, to compare it.

**Fix.** It draws the call from the proven bytes, and compares only spellings that it can read.

**Test.** `TestThePageDrawsWhatItCallsVerifiedFromTheProof`.

A model-run test of the connectors at 35f00689 found that a text which is not UTF-8 still had an honest node called false (edges-7). The two sides replace such bytes differently, so the page no longer compares them. It draws the proven ones, as before.
