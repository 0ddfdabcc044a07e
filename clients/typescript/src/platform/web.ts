// What differs between platforms, for browsers. package.json chooses between this and node.ts.
import { readAllBytes, type UniversalClientFn, universalClientResponseFromFetch } from "@connectrpc/connect/protocol";
import { ed25519 } from "@noble/curves/ed25519";
import { base64 } from "@scure/base";
import { Turns } from "../net/turns.js";

/** A member's certificate and key, and the authorities to trust, in PEM. A browser has its own. */
export interface TLS {
  cert?: string;
  key?: string;
  ca?: string;
}

export interface Dial {
  url: string;
  tls?: TLS;
  http1?: boolean;
}

export interface Connection {
  http: UniversalClientFn;
  /** Whether it can carry a stream both ways. */
  duplex: boolean;
  /** If calls to this origin share a few connections, the turns that its streams must take. */
  turns?: Turns;
  close(): void;
}

const http: UniversalClientFn = async ({ url, method, header: headers, signal, body }) => {
  headers.delete("User-Agent"); // which a node does not allow from another origin
  const sent = body && new Uint8Array(await readAllBytes(body, Infinity));
  const response = universalClientResponseFromFetch(await fetch(url, { method, headers, signal, body: sent, redirect: "error" }));
  // The browser has undone any compression.
  const header = new Headers(response.header);
  header.delete("Content-Encoding");
  header.delete("Content-Length");
  return { ...response, header };
};

/** Without TLS a browser speaks HTTP/1.1, and has six connections to an origin. Three may wait for receipts, and one is left for all else. */
const mostStreams = 2;
const turnsByOrigin = new Map<string, Turns>();

export function dial({ url }: Dial): Connection {
  const { origin, protocol } = new URL(url, globalThis.location?.href);
  if (protocol === "http:" && !turnsByOrigin.has(origin)) turnsByOrigin.set(origin, new Turns(mostStreams));
  return { http, duplex: false, turns: turnsByOrigin.get(origin), close() {} };
}

export function signingKey(seed: Uint8Array): { publicKey: Uint8Array; sign(message: Uint8Array): Uint8Array } {
  return { publicKey: ed25519.getPublicKey(seed), sign: (message) => ed25519.sign(message, seed) };
}

/** Checks a signature by the rules of ZIP-215, as validators do. */
export const verify = (signature: Uint8Array, message: Uint8Array, key: Uint8Array): boolean =>
  signature.length === 64 && ed25519.verify(signature, message, key, { zip215: true });

/** Files that outlast the process or the page. Either method may throw. */
export const shelf = {
  read: (name: string): Uint8Array => base64.decode(localStorage.getItem(`megablock/${name}`) ?? ""),
  write: (name: string, bytes: Uint8Array): void => localStorage.setItem(`megablock/${name}`, base64.encode(bytes)),
};
