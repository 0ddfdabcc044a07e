# A late link lowered TypeScript's floor of reads

Found by a model-run test of clients at 5083a1bd (clients-1).

A new client got a receipt of height 31, and then read height 20 from a follower that lagged.

**Cause.** Each link lowered the client's height to just below the charter's start, even if the validators stayed the same, as they do in the first charter.

**Fix.** Only a link that changes the consensus keys or powers lowers it. If a later link brings the signers back, the height returns. It costs nothing.

**Test.** `TestALateLinkLowersTheHeightOnlyIfItDisprovesTheCertificate`.
