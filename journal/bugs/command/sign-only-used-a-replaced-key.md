# `--sign-only` signed with a key that had been replaced

Found by a model-run test of the clients at 5083a1bd (clients-4).

After `account lock`, `tx --sign-only` succeeded, and its request was rejected as `unauthorized`. The command learnt of a lock only from a rejection, and with that flag there is none.

It now looks the lock up first, which costs it a round trip.

Test: `TestSignOnlyUsesTheKeysThatAnAccountHasNow`.
