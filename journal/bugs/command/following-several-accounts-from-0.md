# Following several accounts from 0 failed once a height was pruned

A model found outside-11 at 4d36357a. `history @a @b --after 0 --follow` watched from height 1, and advised the same flag again. It now asks one page of history for the oldest height that enough nodes keep, which costs one read.

Test: `TestSeveralAccountsAreFollowedFromTheOldestHeightThatIsKept`.
