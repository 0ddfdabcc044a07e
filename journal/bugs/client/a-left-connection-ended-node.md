# A connection that the TypeScript client had left could end the process

`TestTypeScriptGetsPastBrokenHTTP` failed once on a crowded machine: Node died of an unhandled `error` event on a `ClientHttp2Session`.

Node fails a broken connection's streams at once, but emits the session's own error only when the socket has closed.
Connect's `Http2SessionManager` removes its listener when the next call, or a close, finds the session destroyed. Either one between those two moments ended the process.
`TestTypeScriptOutlivesTheConnectionsThatItHasLeft` does both, and each failed in 3 runs of 3.

A listener added through each stream's `session` would have mended that path. By its source, the manager can also leave a session that is still connecting, which no stream leads to.
So `platform/sessions.ts` replaces it, and listens to each session for its whole life.

It keeps the manager's times. After 10 s of silence a call now goes out beside the ping, where it used to wait for the answer.

## A second reading

The replacement had no test of pings, idleness, GOAWAY or TLS. `sessions.test.ts` now has 24 scenes on real sockets with a fake clock, which pass on Node 20, 22 and 24.
They catch each of eight planted bugs. We found five real ones, and mended them.

| Bug | Cause |
|---|---|
| A reply that was cut short passed for whole. Proofs refuse such a reply, but `query` has none: by reading, it would decode an empty value if the cut fell just before that field. | After a GOAWAY, Node takes a reset of the socket for a proper end. Random faults showed it in up to 10 of 2,400 calls, and under Connect's manager too. With a listener on the socket, none of 14,400 was short. |
| A node that hung after its GOAWAY kept the client's socket open, even after `close`. | Node then waits for the other end to close first. The session now aborts the socket itself. |
| A stalled handshake held every later call to that node. | Pings begin only once it is connected. It now has 25 s. |
| A reset with neither an error nor a reply left its call waiting until the request's timeout. | Connect looks only for a reply or an error code. |
| A call that was quiet for 15 minutes was cut off without an error, although pings were answered. | Node's own idle timer does not count their answers. We saw this with the times scaled down, since no fake clock reaches that timer. The session now has its own, which runs only between calls. |

One difference from Connect's manager stays. Node sends no ping after a GOAWAY, so 25 s of silence then fail a call, which is tried again. The manager would wait for good, even on a dead node.
