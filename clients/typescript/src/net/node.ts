import { type Client, ConnectError, createClient, type Interceptor } from "@connectrpc/connect";
import { dial } from "#platform";
import { Refused, wellFormed } from "../errors.js";
import { NodeService } from "../gen/megablock/api/v1/api_pb.js";
import { ErrorSchema } from "../gen/megablock/api/v1/error_pb.js";
import type { Connection, TLS } from "../platform/web.js";
import { transport } from "./transport.js";

const replyBytes = 16 << 20;
// The largest page of a megablock that the rules admit, as the Go package `largest` derives it.
const pageBytes = 1200 << 20;

const probeMs = 1000;
const busyMs = 5000;

export interface Endpoint {
  url: string;
  /** The validator that answers there, if the charter gives it another URL. Without one, a node's word counts for no power. */
  validator?: string;
  /** A member's token for this node. It is sent only over https, or to a loopback address. */
  token?: string;
  /** For a proxy that lacks HTTP/2. Each transaction then takes a call of its own, as it does in a browser. */
  http1?: boolean;
}

export interface Access {
  tls?: TLS;
  /** Connect's interceptors, which see every call. */
  interceptors?: Interceptor[];
}

export type API = Client<typeof NodeService>;

/** One node, and what the client has learnt of it. It connects at the first call. */
export class Node {
  readonly api: API;
  /** For pages of megablocks. */
  readonly bulk: API;
  /** For calls that wait for news. They have a connection of their own, since a node takes only so many calls on each. */
  readonly waiting: API;
  readonly connection: Connection;
  readonly #waiting: Connection;
  roundTripMs = Infinity;
  avoidedUntil = 0;
  /** Until when it counts as short of CPU, by its own word. */
  busyUntil = 0;
  #probedAt = -Infinity;
  /** When it was last found to have lost a transaction, and for how long that had it avoided. */
  lost = { at: -Infinity, forMs: 0 };
  /** Until when nobody waits for its word on a certificate of past validators, since it has failed to give one. */
  silentUntil = 0;
  /** How many bytes of links it has sent. */
  linkBytes = 0;

  constructor(readonly endpoint: Endpoint, { tls, interceptors = [] }: Access) {
    const { url, token, http1 } = endpoint;
    if (token) {
      const { protocol, hostname } = new URL(url);
      wellFormed(protocol === "https:" || /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname), `a token for ${url} would travel unencrypted`);
      interceptors = [...interceptors, (next) => (request) => (request.header.set("Authorization", `Bearer ${token}`), next(request))];
    }
    this.connection = dial({ url, tls, http1 });
    this.api = createClient(NodeService, transport(this.connection.http, url, interceptors, replyBytes, (method, bytes) => {
      if (method === NodeService.method.getLinks) this.linkBytes += bytes;
    }));
    this.bulk = createClient(NodeService, transport(this.connection.http, url, interceptors, pageBytes));
    this.#waiting = dial({ url, tls, http1 });
    this.waiting = createClient(NodeService, transport(this.#waiting.http, url, interceptors, replyBytes));
  }

  /** Asks in the background whether the node is short of CPU, unless that was asked lately. */
  probe(): void {
    if (performance.now() < this.#probedAt + probeMs) return;
    this.#probedAt = performance.now();
    // One that fails is judged by the request that it has been sent.
    this.api.getStatus({}, { timeoutMs: probeMs }).then(({ busy }) => (this.busyUntil = busy ? performance.now() + busyMs : 0), () => {});
  }

  close(): void {
    this.connection.close();
    this.#waiting.close();
  }
}

/** The refusal that a failed call carries, or else its error. */
export function explain(error: unknown): unknown {
  const detail = error instanceof ConnectError ? error.findDetails(ErrorSchema).at(0) : undefined;
  return detail ? new Refused(detail) : error;
}
