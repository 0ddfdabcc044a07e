# One node spoke for heights that the others had pruned

Models found three bugs of this kind at 4d36357a. [One rule](../../decisions/whom-to-believe.md) mends them.

| ID | How it showed | Cause | Test |
|---|---|---|---|
| pay-9 | From a pruned cursor, one liar emptied a history up to the tip, also at heights that all honest validators kept. | Witnesses refused the cursor as pruned, and the client then took the source's word for the whole page. | `TestAValidatorAloneDoesNotSpeakForPrunedHeights`, `TestANamedArchiveSpeaksAloneOnlyForPrunedHeights` |
| pay-10 | A validator without power said that it had every height, and a forgotten key paid again. | The search took any endpoint without power for a named archive. | `TestAValidatorWithoutPowerCannotCallAKeyFresh` |
| pay-2, record-2 | No choice of nodes could call an old payment "not paid". | Only a third's heights counted, and never an archive's. | `TestANamedArchiveCanCallAPaymentUnpaid` |

A witness that has pruned the start of a page is now asked again from its oldest height, and the part below needs a named archive. That costs one more call for each such witness, and nothing where a third keeps the page.

That fix brought a new bug, which a model found as t-pay-5. If the validators were named through tunnels, each counted as an archive, and one liar among them could call a paid payment "not paid".
In a search, named archives now count only as far back as all of them that answer reach. And none is believed that shows no entry for a key which is remembered as used. So a plain follower beside an archive gives "unknown", and the archive must then be named without it.
Pages and queries still take any one archive's word, as they say by `Agreement`. Test: `TestOneOfSeveralNodesUnderOtherURLsCannotCallAPaymentUnpaid`.
