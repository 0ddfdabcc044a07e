# A validator whose signer's disk hung said that it voted

**How it showed.** It signed nothing and `status --wait` passed, so the next step of a rolling restart halted the chain.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-1).

**Cause.** The status asked only whether the key might sign.

**Fix.** It also says so if the voter has not come to rest for 10 s.

**Cost.** None.

**Tests.** `TestASignerThatHangsDoesNotPassForVoting`.
