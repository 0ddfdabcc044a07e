# A panic in a handler of the API was swallowed, and left its locks held

**Found by.** A model that read the code at 4d36357a (K47). One such freeze had been mended before: see [the dry run that froze the node](../execution/dry-run-froze-the-node.md).

**How it showed.** No input is known that causes one now. The HTTP server recovers from a handler's panic, and the node logs what that server says at the level of debugging. A lock that the handler held stayed held, so the node would freeze without a word, and nothing would restart it.

**Cause.** The API relied on a panic ending the process, as it does on every other goroutine.

**Fix.** The gate, through which every call goes, panics again on a goroutine of its own, with the handler's stack. It lets only `http.ErrAbortHandler` through. The checks of a stranger's bytes that change no shared state still turn a panic into a refusal.

**Options.** To unlock with `defer` everywhere would keep the node running on state that is half changed. To stop in good order needs the very locks that may be held.

**Cost.** If a request can cause a panic, it now ends the node, which its supervisor restarts, where it might have been harmless. 8,000 odd calls and the fuzz tests have found none.

**Test.** `TestAnyOtherPanicOfAHandlerEndsTheProcess`.
