# TypeScript's `send` said that nothing was under way

A model found pay-7 at 4d36357a. A program restarted while no node answered, and sent its stored bytes again. With a P-256 key `send` threw `Unanswered`, so the program signed anew and paid twice.

`send` checked the network's format before the `catch` that makes each error `Unsettled`. Everything after the decoding is now inside it, and a `Lapsed` or `Unsettled` passes only if it has this transaction's ID.
The client also had pay-6's mistake: it threw an aborted signal's reason, which could be another payment's `Lapsed` or `Unsettled`. Such a reason now becomes an `AbortError` with its text. The error's class is the stored fate, so no field was added. It costs nothing.

Tests, in `sending.test.ts`: "stored bytes are unsettled, whichever step of sending them fails", and "a call that another's failure has aborted does not take on its verdict".
