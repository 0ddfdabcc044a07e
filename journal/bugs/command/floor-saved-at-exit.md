# A command read below what `history --follow` had shown

Found by a model-run test of the clients at 5083a1bd (clients-7).

A script read a payment at height 22 from `history --follow`, and `query` in the same home then answered from height 6. The home's floor was saved only when a command ended.

It is now saved before each entry is printed. That costs one sync of an empty file and its directory for each height that shows an entry.

Test: `TestAFollowedHeightIsSavedBeforeItIsShown`.
