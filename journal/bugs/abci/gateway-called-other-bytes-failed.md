# After a restart, `comet-rpc` called an applied transaction failed

**Found by** a model that tested the clients with real processes (clients-2).

**How it showed.** An application that is not on the Cosmos SDK guarded against replays by a nonce. A broadcast timed out and applied, the gateway was restarted, and the client sent the same bytes again, as it had been told. Both that broadcast and a lookup gave a rejection.

**Cause.** The search for an applied copy begins when this process first sees the bytes. The gateway knew that, but called the fate unknown only for the SDK's transactions.

**Fix.** It is unknown for any other kind too, since no simulation can show that such bytes are new. A search of all history would take without bound, and fails once a height is pruned.

**Cost.** A client of such an application gets a rejection as an error that names the code, and no longer as a result.

**Test.** `TestBytesOfAnotherKindThatMayHaveAppliedAreNotCalledFailed`.
