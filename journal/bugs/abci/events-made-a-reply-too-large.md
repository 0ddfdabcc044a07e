# A block's events could keep an ABCI application down

**How it showed.** A reply of over 256 MiB, or with four million events, ended the adapter on every validator, at every start.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K77).

**Cause.** It decoded the whole reply, although it uses no event.

**Fix.** Events and long logs are dropped as the reply is read. No result changes. gRPC delivers a reply whole, so there the adapter takes the 2 GiB that a server can send, and needs that memory for a moment.

**Still open.** A transaction that crashes the application keeps it down, since a crash must not decide a result: `TestAnApplicationGetsPastATransactionThatCrashesIt` is expected to fail.
The adapter could halve a block that has crashed three times, and screen out the culprit. But a sender could then size a transaction to exhaust only some validators' memory. Their roots would split, which halts the whole chain, where now one application waits.
A limit on the processor time of a method on the kit (K89) fails likewise, by a loop that ends near that limit. Either needs the validators to agree on the verdict before a copy acts on it, which is a new step of ordering. That was not built.

**Tests.** `TestEventsCannotMakeTheResultsOfABlockTooLarge`, `TestEventsCannotMakeAReplyTooLargeForGRPC`.
