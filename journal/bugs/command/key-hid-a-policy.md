# A key hid a policy of the same name

Found by a model-run test of what users type, at 5083a1bd (outside-9, and its lead on `._alice.key`).

With `treasury.key` and `treasury.policy` in one home, a payment to `@treasury` went to the single key, and `sign` showed both addresses by that name.

Only the commands that make a name looked for a clash, and files are also copied in. Loading now refuses it, and says which files to rename. A file whose name cannot be typed, such as another address, lends it to nothing that is shown. Hidden files are passed over. It costs nothing.

Test: `TestANameStandsForOneAccount`.
