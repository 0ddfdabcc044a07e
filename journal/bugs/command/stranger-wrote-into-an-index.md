# A stranger wrote a rejection of a bank's key into the bank's index

pay-3, found by a model-run test of 4d36357a. An index of accounts stored the sender, key and legs of a transaction that ordering had turned away as `unauthorized`. A lookup by the key then said "rejected" of a payment that could still pay.

A whole index never had such rows, since a megablock says what has run. A receipt does not, except by its part, its code and its marks, which `Receipt.MayBeTurnedAway` reads. Such an entry, and a node leg, now has only its ID and outcome, as the guide says. It costs the legs of a bundle without a key or reference that an application has rejected with one of ordering's codes.

Rows that an earlier release has written stay. Their `code` tells them apart.

Test: `TestAnIndexOfAccountsHasNoKeyThatOrderingTurnedAway`.
