// The connections to one node, on real sockets and in fake time. Its arguments are the files of a certificate for 127.0.0.1 and of its key.
import { createAsyncIterable, readAllBytes } from "@connectrpc/connect/protocol";
import assert from "node:assert/strict";
import { type EventEmitter, once } from "node:events";
import { readFileSync } from "node:fs";
import * as http2 from "node:http2";
import * as net from "node:net";
import { test, type TestContext } from "node:test";
import { dial } from "../src/platform/node.js";
import type { TLS } from "../src/platform/web.js";

const [cert, key] = process.argv.slice(2).map((file) => readFileSync(file, "utf8"));
const [quietMs, pongMs, idleMs] = [10_000, 15_000, 900_000];
/** After stream 1, with no error. */
const goAway = Buffer.from("000008" + "0700" + "00000000" + "00000001" + "00000000", "hex");

/** A scene takes milliseconds, and most ways to fail it are to hang. */
const scene = (name: string, play: (t: TestContext) => Promise<void>) => test(name, { timeout: 300_000 }, play);
const closing = (emitter: EventEmitter) => new Promise((closed) => emitter.once("close", closed));

/** Stops the client's clock, and returns what moves it on. */
function fakeTime(t: TestContext): (ms: number) => void {
  const timers = new Set<{ at: number; run(): void }>();
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "clearTimeout", timers.delete.bind(timers));
  t.mock.method(globalThis, "setTimeout", (run: () => void, ms: number) => {
    const timer = { at: now + ms, run, unref: () => timer };
    return timers.add(timer), timer;
  });
  return (ms) => {
    for (const end = now + ms; ; ) {
      const next = [...timers].sort((a, b) => a.at - b.at).find(({ at }) => at <= end);
      now = next?.at ?? end;
      if (!next) return;
      timers.delete(next);
      next.run();
    }
  };
}

async function listen(t: TestContext, server: net.Server): Promise<number> {
  const accepted: net.Socket[] = [];
  server.on("connection", (socket) => accepted.push(socket.on("error", () => {})));
  t.after(() => (server.close(), accepted.forEach((socket) => socket.destroy())));
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as net.AddressInfo).port;
}

/** A server that answers only when told to, a link to it that can freeze, and a client. With `tls`, the server demands a certificate. */
async function stage(t: TestContext, tls?: TLS) {
  const server = tls ? http2.createSecureServer({ cert, key, ca: cert, requestCert: true }) : http2.createServer();
  const seen = { connections: 0, pings: 0 };
  server.on("session", (session: http2.Http2Session) => session.on("ping", () => seen.pings++));
  const port = await listen(t, server);

  let flowing = true;
  const link = net.createServer({ allowHalfOpen: true, noDelay: true }, (near) => {
    seen.connections++;
    if (!flowing) return;
    const far = net.connect({ host: "127.0.0.1", port, noDelay: true }).on("error", () => flowing && near.destroy());
    near.pipe(far).pipe(near).once("close", () => far.destroy());
    link.once("freeze", () => (near.unpipe(), far.unpipe()));
  });
  const linkPort = await listen(t, link);
  const url = `${tls ? "https" : "http"}://127.0.0.1:${linkPort}`;

  const dials = t.mock.method(net.Socket.prototype, "connect").mock;
  const connection = dial({ url, tls });
  t.after(() => connection.close());
  const post = (signal?: AbortSignal) => connection.http({ url, method: "POST", header: new Headers(), body: createAsyncIterable([]), signal });

  /** Resolves once the server has the call. */
  async function call(signal?: AbortSignal) {
    const response = post(signal);
    const [stream] = (await Promise.race([once(server, "stream"), response])) as [http2.ServerHttp2Stream];
    const session = stream.on("error", () => {}).resume().session as http2.Http2Session;
    return {
      response, stream, session,
      /** Returns once each end has dealt with all that the other had sent. A ping's answer may overtake that, so it takes two. */
      async flush() {
        for (let i = 0; i < 2; i++) assert.ifError(await new Promise((answered) => session.ping(answered)));
      },
      async succeed() {
        stream.end("answer");
        assert.equal(Buffer.from(await readAllBytes((await response).body, 100)).toString(), "answer");
      },
    };
  }

  return {
    seen, link, connection, post, call,
    pass: fakeTime(t),
    /** Until it closes, it may keep the client's process from ending. */
    firstSocket: () => dials.calls[0].this as net.Socket,
    /** Open connections neither carry a byte nor close again, and new ones do not until `thaw`. */
    freeze: () => ((flowing = false), link.emit("freeze")),
    thaw: () => (flowing = true),
  };
}

scene("calls share a connection, which holds the process only while one is open", async (t) => {
  const s = await stage(t);
  const holding = () => process.getActiveResourcesInfo().filter((kind) => kind === "TCPSocketWrap").length;
  const [first, second] = [await s.call(), await s.call()];
  const sockets = holding();
  await first.succeed();
  await first.flush();
  assert.equal(holding(), sockets);
  await second.succeed();
  await second.flush();
  assert.equal(holding(), sockets - 1);
  await s.call();
  assert.equal(holding(), sockets);
  assert.equal(s.seen.connections, 1);
});

scene("a ping follows silence, and each part of a reply puts it off", async (t) => {
  const s = await stage(t);
  const { stream, response, flush } = await s.call();
  s.pass(quietMs - 1);
  stream.respond();
  const { body } = await response;
  s.pass(quietMs - 1);
  stream.write("part");
  await body[Symbol.asyncIterator]().next();
  for (const [ms, pings] of [[quietMs - 1, 0], [1, 1], [quietMs - 1, 1], [1, 2]]) {
    s.pass(ms);
    await flush();
    assert.equal(s.seen.pings, pings);
  }
});

scene("a call may wait for as long as pings are answered", async (t) => {
  const s = await stage(t);
  await (await s.call()).succeed();
  const call = await s.call();
  for (let ms = 0; ms <= idleMs; ms += quietMs) {
    s.pass(quietMs);
    await call.flush();
  }
  await call.succeed();
});

scene("an unanswered ping fails the calls, and the next call connects anew", async (t) => {
  const s = await stage(t);
  const calls = [await s.call(), await s.call()];
  const closed = closing(s.firstSocket());
  s.freeze();
  s.pass(quietMs + pongMs - 1);
  await Promise.race([calls[0].response, new Promise(setImmediate).then(() => new Promise(setImmediate))]);
  s.pass(1);
  for (const { response } of calls) await assert.rejects(response, /answers no ping/);
  await closed;
  s.thaw();
  await (await s.call()).succeed();
});

scene("calls that are soon given up do not keep a dead connection in use", async (t) => {
  const s = await stage(t);
  await (await s.call()).succeed();
  s.freeze();
  for (let ms = 0; ms < quietMs + pongMs; ms += 1000) {
    const patience = new AbortController();
    const response = s.post(patience.signal);
    await new Promise(setImmediate);
    patience.abort();
    await assert.rejects(response);
    await new Promise(setImmediate);
    s.pass(1000);
  }
  s.thaw();
  await (await s.call()).succeed();
});

scene("a connection closes a quarter of an hour after its last call", async (t) => {
  const s = await stage(t);
  for (let i = 0; i < 2; i++) {
    const call = await s.call();
    await call.succeed();
    await call.flush();
    for (const ms of [quietMs, idleMs - quietMs - 1]) {
      s.pass(ms);
      await call.flush();
    }
  }
  const closed = closing(s.firstSocket());
  s.pass(1);
  await closed;
  await (await s.call()).succeed();
  assert.equal(s.seen.connections, 2);
});

scene("after a GOAWAY an open call finishes, and new ones take another connection", async (t) => {
  const s = await stage(t);
  const old = await s.call();
  old.session.goaway();
  await once(old.session, "goaway"); // which is the client's answer
  const next = await s.call();
  assert.notEqual(next.session, old.session);
  const closed = closing(s.firstSocket());
  await old.succeed();
  await closed;
  await next.succeed();
});

for (const open of [false, true]) {
  scene(`a node that hangs after its GOAWAY keeps no socket open, ${open ? "once the last call is given up" : "if no call is"}`, async (t) => {
    const s = await stage(t);
    const accepted = once(s.link, "connection") as Promise<[net.Socket]>;
    const patience = new AbortController();
    const call = await s.call(patience.signal);
    if (!open) await call.succeed();
    await call.flush();
    const [[near], closed] = [await accepted, closing(s.firstSocket())];
    s.freeze();
    near.write(goAway);
    await once(near, "readable");
    patience.abort();
    await closed;
  });
}

const breaks: Record<string, (stream: http2.ServerHttp2Stream) => void> = {
  "a GOAWAY with an error": (stream) => stream.session?.goaway(http2.constants.NGHTTP2_ENHANCE_YOUR_CALM),
  "a reset with no error and no reply": (stream) => stream.close(),
};
for (const [name, fault] of Object.entries(breaks)) {
  scene(`${name} fails the call, but not the next`, async (t) => {
    const s = await stage(t);
    const { stream, response } = await s.call();
    fault(stream);
    await assert.rejects(response);
    await (await s.call()).succeed();
  });
}

const cuts: Record<string, (near: net.Socket, s: Awaited<ReturnType<typeof stage>>) => void> = {
  "a closed socket": (near) => near.end(),
  "a reset socket": (near) => near.resetAndDestroy(),
  "a GOAWAY and a closed socket": (near) => near.end(goAway),
  "a GOAWAY and a reset socket": (near) => near.once("readable", () => near.resetAndDestroy()).write(goAway),
  "an unanswered ping": (_, s) => s.pass(quietMs + pongMs),
  "the client's closing": (_, s) => s.connection.close(),
};
for (const [name, cut] of Object.entries(cuts)) {
  scene(`a reply that is cut short by ${name} does not pass for whole`, async (t) => {
    const s = await stage(t);
    const [[near], { stream, response, flush }] = await Promise.all([once(s.link, "connection"), s.call()]);
    stream.write("part");
    const body = readAllBytes((await response).body, 100);
    await flush();
    s.freeze();
    cut(near, s);
    await assert.rejects(body);
  });
}

scene("closing ends the calls and sockets of a node that hangs, after a GOAWAY too", async (t) => {
  const s = await stage(t);
  const old = await s.call();
  old.session.goaway();
  await once(old.session, "goaway");
  const next = await s.call();
  const closed = closing(s.firstSocket());
  s.freeze();
  s.connection.close();
  for (const { response } of [old, next]) await assert.rejects(response, /the client is closed/);
  await closed;
});

scene("TLS works with the node's authority and a member's certificate", async (t) => {
  const s = await stage(t, { ca: cert, cert, key });
  await (await s.call()).succeed();
});

const refusals: [string, TLS, RegExp][] = [
  ["a node that it does not trust", { cert, key }, /self.signed/],
  ["no certificate of its own", { ca: cert }, /ConnectError/],
  ["a malformed key", { ca: cert, cert, key: "no key" }, /ConnectError/],
];
for (const [name, tls, reason] of refusals) {
  scene(`each call over TLS fails with ${name}`, async (t) => {
    const s = await stage(t, tls);
    for (let i = 0; i < 3; i++) await assert.rejects(s.call(), reason);
  });
}

for (const waits of [false, true]) {
  scene(`a handshake that hangs ends ${waits ? "in a ping's time" : "when the client closes"}`, async (t) => {
    const s = await stage(t, { ca: cert, cert, key });
    s.freeze();
    const response = s.post();
    await once(s.link, "connection");
    const closed = closing(s.firstSocket());
    if (waits) s.pass(quietMs + pongMs);
    else s.connection.close();
    await assert.rejects(response, waits ? /does not connect/ : /the client is closed/);
    await closed;
    s.thaw();
    if (waits) await (await s.call()).succeed();
  });
}

scene("a call that a GOAWAY refuses may cancel the others", async (t) => {
  const s = await stage(t);
  const [accepted, cancels] = [await s.call(), Array.from({ length: 64 }, () => new AbortController())];
  const ended = [];
  for (const { signal } of cancels) {
    const { response } = await s.call(signal);
    ended.push(assert.rejects(response.finally(() => cancels.forEach((cancel) => cancel.abort("the request is over")))));
  }
  accepted.session.goaway(http2.constants.NGHTTP2_NO_ERROR, accepted.stream.id);
  await Promise.all(ended);
  await accepted.succeed();
});
