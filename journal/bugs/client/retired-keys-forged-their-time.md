# Retired keys could forge any height of their time

Known at 5083a1bd (K66). Keys with two thirds of a past roster, and one node to speak for them, could show a client any receipt, state or megablock of their heights. To a client that knew no later roster they could show any height.

Their signatures are as good as they ever were. Only the fate of a reference was held against today's validators, and only by its combined root, which covers neither the cut nor the time.

Both clients now ask all their endpoints for the height of every certificate whose signers have at most a third today. They take it if over a third shows the same manifest. Otherwise one valid other certificate, also from an archive, refuses it.
A new Go client first asks over a third for links, as the TypeScript client's sync does.

**Cost.** A call to each endpoint for each such height. Where only an archive keeps the height, the holder of those keys can now prevent an answer.

**What remains.** If no honest endpoint keeps the height, or there is only one endpoint, or none as for a `Verifier`, the client sees exactly what it would if the forgery were true: today's certificates commit to no earlier height but through the chain of all headers between, which is pruned too.
To refuse all such heights would end every archive's use after a change of keys. That is done only for the reference of a prepared file, which nothing else ties to its time. A root of all manifests would close both.

Tests: `TestAPastQuorumCannotForgeAHeightThatOthersKeep`, and for the rest `TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime`.

A model-run test of this fix found that it delayed a receipt on a halted chain by 10 s (chisel-1). The live nodes refused to name a newest height, and the search for links had them avoided. It now blames nobody.
Test: `TestTheSearchForLinksHoldsUpNoReadOfAHaltedChain`.
