# One node's row decided about references and keys

Found by a model-run test of the clients at 5083a1bd (clients-6), and listed before as part of K59.

A validator said that an account had 4,096 ranges, where it had 16. `SubmitAll` sent that many references at once, and over half of 4,000 became stale for good.
The same word could call a used reference unused, or hide from `account lock` that an account had replaced its keys.

Each of the three now asks until over a third of the power agrees on the one field that it needs. Whole rows cannot be compared, since a quota differs from height to height.
If the endpoints hold too little power, as a single follower does, `SubmitAll` keeps to 16, and the others say so by an `Agreement`. The commands then go on, since the user chose those nodes.
It costs 2 or 3 calls in place of one among four validators, and at least 34 among a hundred. The answers are not signed, so whoever controls the path to all of them can still forge them.

`query` and `history` now learn the network's height from over a third before they read the newest state, at the cost of two round trips (`TestAReadOfTheNewestStateDoesNotRestOnOneValidator`).
Pages of histories, named queries, dry runs and the first read of a Go program that has not called `Sync` are still one node's word. Signed answers would be a new protocol, and were not tried.

Tests: `TestOneNodeCannotWidenAWaveOfReferences`, `TestOneNodeCannotChooseAnAccountsKeys` and `TestOneNodeCannotHideWhatBecameOfAReference`.
