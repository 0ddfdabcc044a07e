# `reference` missed fates that were known

Found by model-run tests at 5083a1bd (leads-14, clients-10).

With a pruned validator and an archive among its nodes, `reference` missed an applied payment about half the time, since it took the first node's "done". It now asks every endpoint that it can reach, until one has the entry.

It also said "there is no receipt" after `account give` had been rejected as `no_credit`. Ordering gives that code too, before the reference is used, and so a reference's history leaves all such results out.
The client now looks for them among the account's newest 2,000 entries. It takes one only with evidence that it ran: a reason that only a node leg gives, or a place in the transcript of bundles.
Beyond those the answer is still "not known". [Format 3](../../decisions/format-3.md) closes that, since such a result says that it used its reference: `TestAReceiptShowsWhetherItUsedItsReference`.

A reference whose transaction still waits now costs a call to each endpoint, and up to ten pages of history.

Tests: `TestOneNodeCannotHideWhatBecameOfAReference` and `TestAReferenceThatANodeLegsRejectionUsedIsFound`.

A later reading found that TypeScript waited for followers, and not for a validator that is the only archive. It then threw for a number that was used. Once the row shows a use, it now awaits every node, which costs up to 10 s beside one that hangs.
Test: `TestTypeScriptAwaitsTheOneValidatorThatKeepsAReference`.

The same reading found that TypeScript knew only a node leg's reasons, and so threw for a bundle that a leg had rejected with such a code. It now looks for the bundle in its height's transcript, as Go does. That costs a page of a megablock for each bundle with the number.
Test: `TestAReferenceThatABundlesLegRejectedWithACodeOfOrderingIsFound`, which also passes over a later duplicate.
