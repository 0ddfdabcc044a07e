# A page of a removed origin went on reading and submitting

**Found by** a model-run test of the connectors at 5083a1bd (connectors-9).

**Cause.** A browser checks a stream's origin once, and remembered its leave to call for ten minutes.

**Fix.** That leave lasts 2 s, and a change of `api.origins` ends the calls of all listed pages. So a page pays one more round trip for most calls.

**Test.** `TestARemovedOriginKeepsNeitherItsStreamNorItsLeave`.
