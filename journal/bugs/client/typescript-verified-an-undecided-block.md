# The TypeScript client verified a megablock that was never decided

Found by a model-run test of proofs at 5083a1bd (proofs-8).

A validator went from 7 of 10 to 1 of 4, and later precommitted alone in a round that failed. A node hid the link and showed that precommit as a certificate. The client returned a balance under a root that no node has.

**Cause.** It weighed the precommits by the last charter that it knew, and never looked at the header's `validators_hash`. Go did. The rules in encoding.md lacked the check.

**Fix.** It compares the hash, and fetches links if that differs. It now reads a signed header as Go does, in its one encoding. Go had skipped the comparison for the first 64 heights, and no longer does. Both rules are in encoding.md.
The cost is one hash for each validator and certificate.

**Test.** `TestAPrecommitOfAFailedRoundIsNoQuorumByOutdatedPowers`.
