# Two members with scopes could not trade

A model found money-2 at 4d36357a. Seven of nine steps of a delivery against payment failed between two banks that each had only its own account in scope.

The clients read the payer's row before its key's history, and turned the nodes' `OUT_OF_SCOPE` into "too few agree". That refusal is now passed on once a third confirms it. `Payment` and `Reference` then go by the history alone, in which a member sees its own trades. The first attempt missed that nodes call that history out of scope too while it has none. Without an entry a keyed payment is "open" until its deadline and "unknown" after it, since only the row could show that nothing waits.

`--prepare` takes the keys that another's account is named after, if it may not read them. If they have been replaced, the file is rejected as unauthorized, and only their owner can prepare it. To let every member read any account's lock would have shown it when a rival changes keys.
`send --dry-run` falls back on the first party's key as its sender. None of this costs anything outside those cases.

Test: `TestTheSecondPartyOfATradeLearnsItsFateWithoutThePayersRow`.
