# Following several accounts from 0 failed once a height was pruned

A model found outside-11 at 4d36357a. `history @a @b --after 0 --follow` watched from height 1, and advised the same flag again. It now reads a page from height 1, and goes on from the height that each refusal names, until enough nodes confirm one. That costs a read or two.

The first fix took the oldest height of a page. A model showed as t-pay-6 that one validator could raise that, by a lie or a shorter retention, so that past payments were skipped in silence.

Tests: `TestSeveralAccountsAreFollowedFromTheOldestHeightThatIsKept`, `TestOneValidatorThatKeepsLessHidesNoPastOfFollowedAccounts`.
