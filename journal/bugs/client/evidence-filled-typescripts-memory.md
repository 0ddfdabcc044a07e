# One reply froze or ended a TypeScript program

Found by a model-run test of proofs at 5083a1bd (proofs-1).

A certificate of 16 MB took 2.8 GB, and results of 40 MB ended the process.

**Cause.** Only the outer message was weighed. Inside a certificate, a state proof, a charter or a part's results, every byte or two became an object before anything was checked.

**Fix.** Go's bounds on sizes. A charter is decoded only once its hash is certified. Results are hashed in place, with a pause after each 4,096, and decoded only if the root is right, which costs a second pass.
Kept certificates and links are copies, so they pin no reply.

**Test.** `TestNoEvidenceCanFillTypeScriptsMemory`.
