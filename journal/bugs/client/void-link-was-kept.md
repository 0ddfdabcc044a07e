# A client kept an amendment that a recovery had voided

Found by a model-run test of the fixes after 5083a1bd. A client that had verified a link kept it for good, so that retired keys cannot lead it back. After `--void-above` it then refused the true chain, or showed the void terms.

Both clients now give up their newest link for a certificate that

- is valid without it, and has the charter before it or a rival in its node's root;
- has a later time than the link, so that nobody can replay the void chain;
- is signed by a quorum of the link's own validators, so that retired keys gain nothing.

To take a third's unsigned word was not built: whoever is on the path could give it. It costs one more call when a node names a charter and does not supply it.

If the void amendment took so much power from the true validators that they are no quorum under it, the true chain looks exactly like a forgery by retired keys. No client can tell them apart, and its links must be deleted by hand.

That first fix gave up only the newest link, and never the first. The same rule now drops any number, down to none, and a client walks back through a node's links to where they part from its own.
The Go client had two more faults, which a model-run test on real processes also found (quay-6). It refused the proof once it had seen a later certificate of the true chain, as it soon does if the void amendment left the validators alone. And it then showed the void terms beside a certificate that lacks them, where it now fails.

Tests: `TestAClientThatHasSavedAVoidLinkFollowsTheTrueChain`, `TestAClientDropsAllVoidCharters`, `TestAClientThatIsAheadOfTheTrueLinkDropsTheVoidOne`, `TestAVoidCharterThatCannotBeDroppedIsNotShown`.
