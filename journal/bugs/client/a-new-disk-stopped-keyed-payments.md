# One new disk stopped all keyed payments

A model found record-3 at 4d36357a. Once the validators had pruned, `tx --idempotency-key` sent nothing for as long as one of them fetched its history.

The search for the key ended early only if a third had searched back to height 1. Otherwise it asked every reachable node until its tries ran out, and then threw the answers away.
Once over two thirds have answered, the others now get 3 s and as long again as the search has taken. For a key that is free before its deadline they get 100 ms in place of the 3 s, since the stored deadline makes it safe to send.

Such a key also needs no history at all, which is the client's part of record-1. The search for it ends once no node has got further for one try's time, and the state is then "open". A fixed limit was rejected, since it would cut short the search of a long history.
The cost is that a validator which alone keeps an old payment, and is that late, gives "unknown" or "open" in place of "paid". A named archive is waited for.

Tests: `TestANodeThatFetchesItsHistoryHoldsUpNoKeyedPayment` and `TestAFreeKeyNeedsNoHistory`.
