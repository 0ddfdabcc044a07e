# A private network's follower served strangers after a restore, or on one node's word

**Found by** model-run tests of the operator's tools and of access at 5083a1bd (operator-8, and K63, which had only been read).

**How it showed.** An archive that was restored into an empty home, and reached no validator, gave strangers balances and megablocks.
And when one validator of four dropped its members, a stranger's payment settled through a follower.

**Cause.** A home with history and without the note of the validators' answer was taken for an earlier release's, and served anyone. The answer itself was one unsigned byte, and any one "open" sufficed.
For a follower with a pass it came from a source, which is another member's node.

**Fix.** Without the note a follower refuses strangers until it has heard. It opens only on the word of over a third of the power. That word is now part of what a validator signs in a stamp, over the follower's nonce,
so a source can neither forge nor replay it. A listed follower asks its validators, and for a stamp if those are too few.

At first it also took over a third to close a follower. A model-run test of that change (gate-1) showed that one which heard too few then went on serving a network that had become private.
Now any word that the network is closed counts, even a source's, unless over a third say that it is open.

**Cost.** A follower without the note serves no stranger while it hears of under a third of the power. `api.serve_anyone` covers one that is all that is left. Stamps have another encoding.

**Tests.** `TestOneValidatorOpensNoFollower`, `TestANetworkIsOpenIfOverAThirdOfItsPowerIs`.
