# A paused validator crashed TypeScript programs

A model found pay-14 at 4d36357a. On a network that had pruned, programs that called `payment` died of SIGSEGV when a paused validator came back.

The node sent a GOAWAY, and nghttp2 looped over the refused streams. The first one's failure ended its request, which cancelled a second call on that connection from within the loop. Node.js 20 then frees a stream that the loop visits next.

Every call's signal now reaches its HTTP/2 stream one turn of the event loop later. That covers the program's own signals too, and costs one `setImmediate` for each call.
The first attempt deferred `stream.close` itself. Two tests then failed, because Node.js calls that when a socket closes, and half a reply passed for a whole one.

Test, in `sessions.test.ts`: "a call that a GOAWAY refuses may cancel the others". Without the fix it ended with SIGSEGV in two runs of three, and hung in the third.
