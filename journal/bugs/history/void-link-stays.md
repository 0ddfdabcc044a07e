# An amendment in void heights outlived `--void-above`

**How it showed.** A chain was recovered from a follower that had fetched a link ahead of its history. That then served a charter which the chain did not have, and exited at the next amendment.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-11).

**Cause.** The handbook sets aside only the certificates, and links were believed for good.

**Fix.** A node that starts with history and no certificates renames the links announced above that history. If they are not void, its peers supply them again.

**Cost.** None. A client that has saved a void link still has it.

**Tests.** `TestAnAmendmentInVoidHeightsIsVoid`.
