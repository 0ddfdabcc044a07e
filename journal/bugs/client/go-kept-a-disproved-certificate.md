# The Go client kept a certificate that it could refute

Found by a model-run test of proofs at 5083a1bd (proofs-5).

A past quorum showed a new client a balance at height 1,000,000. The client then learnt today's validators, and still returned that balance in 30 of 30 reads.

**Cause.** Adding a link left the kept certificates and the height as they were.

**Fix.** A link that changes the consensus keys or powers drops the certificates from its start on, also those that reads under way have pinned. The height falls to just below that start, since any lower height may have been shown truly.
If the charter is still pending, reads wait for up to 64 heights.

**What remains.** A command that was misled so notes the forged height in its home. Later reads of the newest state then fail, and name the directory to delete.

**Test.** `TestALateLinkLowersTheHeightOnlyIfItDisprovesTheCertificate`.
