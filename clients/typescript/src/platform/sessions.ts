// The HTTP/2 connections to one node. Connect's own manager stops listening to a connection that it has left,
// but Node reports its error later, once the socket has closed. An error that nobody listens to ends the process.
import * as http2 from "node:http2";
import type { TLS } from "./web.js";

/** A connection that is in use gets a ping after this much silence. */
const quietMs = 10_000;
const pongMs = 15_000;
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
      const session: Session = new Session(http2.connect(this.authority, this.tls).once("close", () => this.#open.delete(session)));
      this.#open.add((this.#current = session));
    }
    return await this.#current.request({ ...headers, ":method": method, ":path": path });
  }

  notifyResponseByteRead(stream: http2.ClientHttp2Stream): void {
    for (const session of this.#open) if (session.wire === stream.session) session.hear();
  }

  close(): void {
    for (const { wire } of this.#open) wire.destroy(new Error("the client is closed"), http2.constants.NGHTTP2_CANCEL);
  }
}

class Session {
  readonly #connected: Promise<unknown>;
  #streams = 0;
  #heardAt = performance.now();
  /** For the next ping, or for its answer. */
  #timer?: NodeJS.Timeout;

  constructor(readonly wire: http2.ClientHttp2Session) {
    // This listener to errors stays for good. Once connected, each call learns of them through its stream.
    this.#connected = new Promise((resolve, reject) => wire.once("connect", resolve).on("error", reject));
    wire.once("close", () => clearTimeout(this.#timer));
    wire.on("goaway", () => this.#release());
    wire.setTimeout(idleMs, () => wire.destroy());
  }

  get usable(): boolean {
    return !this.wire.closed && !this.wire.destroyed;
  }

  async request(headers: http2.OutgoingHttpHeaders): Promise<http2.ClientHttp2Stream> {
    await this.#connected;
    const stream = this.wire.request(headers);
    this.#streams++;
    this.wire.ref();
    this.#watch();
    return stream.once("response", () => this.hear()).once("close", () => --this.#streams === 0 && this.wire.unref());
  }

  hear(): void {
    this.#heardAt = performance.now();
    clearTimeout(this.#timer);
    this.#timer = undefined;
    if (this.#streams > 0) this.#watch();
  }

  /** Node would wait for the other end to close first. */
  #release(): void {
    if (this.#streams === 0) this.wire.destroy();
  }

  #watch(): void {
    this.#timer ??= setTimeout(() => {
      if (this.wire.destroyed) return; // a ping would throw
      this.#timer = setTimeout(() => this.wire.destroy(new Error("the node answers no ping"), http2.constants.NGHTTP2_CANCEL), pongMs).unref();
      this.wire.ping((error) => error ?? this.hear());
    }, Math.max(0, this.#heardAt + quietMs - performance.now())).unref();
  }
}
