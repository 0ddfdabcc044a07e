# A command read below what `history --follow` had shown

Found by a model-run test of the clients at 5083a1bd (clients-7). One of the connectors found the same in `comet-rpc`, which never saved a height, and by reading in `index` (connectors-6).

A script read a payment at height 22 from `history --follow`, and `query` in the same home then answered from height 6. The home's floor was saved only when a command ended.

It is now saved before each entry is printed, each reply of the gateway, and each megablock that the index is given. That costs one sync of an empty file and its directory for each height that is shown.

Tests: `TestAFollowedHeightIsSavedBeforeItIsShown` and `TestTheIndexAndTheGatewaySaveWhatTheyShow`.
