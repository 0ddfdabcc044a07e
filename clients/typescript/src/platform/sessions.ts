// The HTTP/2 connections to one node. Connect's own manager stops listening to a connection that it has left,
// but Node reports its error later, once the socket has closed. An error that nobody listens to ends the process.
import * as http2 from "node:http2";
import type { TLS } from "./web.js";

/** A connection that is in use gets a ping after this much silence. */
const quietMs = 10_000;
const pongMs = 15_000;
const connectMs = quietMs + pongMs;
const idleMs = 15 * 60_000;

export class Sessions {
  readonly authority: string;
  /** The current one, and those that a node has told to go away, while their calls last. */
  readonly #open = new Set<Session>();
  #current?: Session;

  constructor(url: string, private readonly tls?: TLS) {
    this.authority = new URL(url).origin;
  }

  async request(method: string, path: string, headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    if (!this.#current?.usable) {
      const session = new Session(this.authority, this.tls);
      session.wire.once("close", () => this.#open.delete(session));
      this.#open.add((this.#current = session));
    }
    return await this.#current.request({ ...headers, ":method": method, ":path": path });
  }

  notifyResponseByteRead(stream: http2.ClientHttp2Stream): void {
    for (const session of this.#open) if (session.wire === stream.session) session.hear();
  }

  close(): void {
    for (const session of this.#open) session.end("the client is closed");
  }
}

class Session {
  readonly wire: http2.ClientHttp2Session;
  readonly #socket = new AbortController();
  readonly #connected: Promise<unknown>;
  #streams = 0;
  #heardAt = 0;
  /** For the handshake, for the next ping, or for its answer. */
  #timer?: NodeJS.Timeout;
  #idle?: NodeJS.Timeout;

  constructor(authority: string, tls?: TLS) {
    const options = { ...tls, signal: this.#socket.signal };
    const wire = (this.wire = http2.connect(authority, options, (_, socket) => {
      // After a GOAWAY, Node would take a reset for a proper end, and half a reply for a whole one.
      socket.prependListener("error", (error: Error) => this.end(error.message));
      this.hear();
    }));
    // This listener to errors stays for good. Once connected, each call learns of them through its stream.
    this.#connected = new Promise((resolve, reject) => wire.once("connect", resolve).on("error", reject));
    this.#timer = this.#endAfter(connectMs, "the node does not connect");
    wire.once("close", () => [this.#timer, this.#idle].forEach(clearTimeout));
    wire.on("goaway", () => this.#streams === 0 && this.end("the node goes away"));
  }

  get usable(): boolean {
    return !this.wire.closed && !this.wire.destroyed;
  }

  async request(headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    await this.#connected;
    const stream = this.wire.request(headers);
    this.#streams++;
    this.wire.ref();
    clearTimeout(this.#idle);
    this.#watch();
    // Connect would wait for good on a stream that closes with neither a reply nor an error.
    const unanswered = () => stream.rstCode || stream.emit("error", new Error("the node ended the call without a reply"));
    stream.once("close", unanswered).once("response", () => stream.off("close", unanswered));
    return stream.once("response", () => this.hear()).once("close", () => this.#release());
  }

  hear(): void {
    this.#heardAt = performance.now();
    clearTimeout(this.#timer);
    this.#timer = undefined;
    if (this.#streams > 0) this.#watch();
  }

  end(reason: string): void {
    this.wire.destroy(new Error(reason), http2.constants.NGHTTP2_CANCEL);
    this.#socket.abort(); // after a GOAWAY, Node would wait for the other end to close first
  }

  #endAfter(ms: number, reason: string): NodeJS.Timeout {
    return setTimeout(() => this.end(reason), ms).unref();
  }

  #release(): void {
    if (--this.#streams > 0) return;
    if (!this.usable) return this.end("the node goes away");
    this.wire.unref();
    this.#idle = this.#endAfter(idleMs, "the connection is idle");
  }

  /** Node sends no ping after a GOAWAY, so from then on silence alone ends the calls. */
  #watch(): void {
    this.#timer ??= setTimeout(() => {
      if (this.wire.destroyed) return; // a ping would throw
      this.#timer = this.#endAfter(pongMs, "the node answers no ping");
      this.wire.ping((error) => error ?? this.hear());
    }, Math.max(0, this.#heardAt + quietMs - performance.now())).unref();
  }
}
