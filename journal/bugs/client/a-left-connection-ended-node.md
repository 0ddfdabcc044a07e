# A connection that the TypeScript client had left could end the process

`TestTypeScriptGetsPastBrokenHTTP` failed once on a crowded machine: Node died of an unhandled `error` event on a `ClientHttp2Session`.

Node fails a broken connection's streams at once, but emits the session's own error only when the socket has closed.
Connect's `Http2SessionManager` removes its listener when the next call, or a close, finds the session destroyed. Either one between those two moments ended the process.
`TestTypeScriptOutlivesTheConnectionsThatItHasLeft` does both, and each failed in 3 runs of 3.

A listener added through each stream's `session` would have mended that path. By its source, the manager can also leave a session that is still connecting, which no stream leads to.
So `platform/sessions.ts` replaces it, and listens to each session for its whole life.

It keeps the manager's times. After 10 s of silence a call now goes out beside the ping, where it used to wait for the answer.
