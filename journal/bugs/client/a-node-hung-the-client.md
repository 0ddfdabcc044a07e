# One node could hang the client and the commands for good

**How it showed.** `Megablock`, `Close`, `megablock tx` or `megablock status` never returned if one node granted a request no window, overflowed a stream's window, stopped reading its socket, or answered "101 Switching Protocols".

**Found by.** The review of b06c467, with hostile nodes in its tests of the client and of extreme inputs.

**Cause.** The client relied on net/http to end a call with its context. Once the headers have come that is not always so: nothing watches the context during a wait for a window or after status 101, and to read or close a body may take a write to the connection.
The overflow deadlocks the HTTP/2 of Go 1.26.8.

**Fix.** No caller touches net/http's body any more. A goroutine copies it into a pipe, which the end of the context breaks. `Close` closes every connection, and a write without progress ends its connection after 10 s. The client uses the HTTP/2 of `golang.org/x/net`.

**Tried first.** Closing the body when the context ends, and refusing status 101. That left a node which reads slowly, since the close itself waits for the connection's writer.

**Tests.** `TestACallEndsWithItsContextThoughItsConnectionIsStuck` covers the class. The cases are `TestAValidatorThatReadsNothingCannotHoldAMegablockForGood`, `TestAValidatorThatReadsNothingCannotKeepAClientFromClosing`, `TestANodeThatTalksAndNeverReadsCannotKeepAClientFromClosing`,
`TestAnOverflowedWindowDoesNotHangTheClient`, `TestOneValidatorCannotHangEveryPayment` and `TestOneValidatorCannotHangTheStatusCommand`.

**Cost.** Two goroutines for each call, and one more copy of each reply.
