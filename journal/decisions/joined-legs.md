# Joined legs

## The problem

A bank's payment is often three legs in the ledger. As a bundle it took a pass of the proposer for each leg, an entry in the transcript, and a serial run. None of that is needed, since no other application has to agree with its outcome.

## What was built

A payment whose legs all call one application is one item of that application's segment. The application passes the purse on. The kit rehearses all its legs, so such a payment runs as postings on all cores, like a transfer.

- **Only payments are joined:** those with an idempotency key, or with a reference and no times. Other transactions of several legs have always expired while their application hangs, and programs may rely on that.
- **A reference with times stays a bundle.** Its signers are promised that nothing runs after `not_after`, and a queued single cannot be ended. A key's deadline binds the time of ordering instead.
- **The charter says which applications join,** since a program that does not know of it would start each leg from an empty purse.
- **The price is that of the bundle,** so no client's estimate changes.

| Option | Why it lost |
|---|---|
| The node emulates it for any program, by one call for each leg | It needs no charter, but sixteen legs are then sixteen round trips on the serial path. |
| Keep the bundle, and let the application chain the purse in one pass | It needs no format, but keeps the transcript and the second run, and has no postings. |
| Put the purses into the result | Only the SQL index wants them, and it can derive the ledger's from the calls. |

`TestJoinedLegsEndAsTheirBundleWould` compares random payments, as postings, flat and as items, with the bundle that a node would find.
