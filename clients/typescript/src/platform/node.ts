// What differs between platforms, for Node.js: HTTP/2, and OpenSSL's much faster Ed25519.
import { createNodeHttpClient } from "@connectrpc/connect-node";
import * as crypto from "node:crypto";
import * as fs from "node:fs";
import * as os from "node:os";
import * as path from "node:path";
import { Sessions } from "./sessions.js";
import * as web from "./web.js";

export function dial({ url, tls, http1 }: web.Dial): web.Connection {
  if (http1) return { http: createNodeHttpClient({ httpVersion: "1.1", nodeOptions: tls }), duplex: false, close() {} };
  const sessions = new Sessions(url, tls);
  const http = createNodeHttpClient({ httpVersion: "2", sessionProvider: () => sessions });
  return { http: (request) => http({ ...request, signal: request.signal && deferred(request.signal) }), duplex: true, close: () => sessions.close() };
}

/**
 * A signal that follows another in the next turn of the event loop. One call's end may cancel another, while nghttp2
 * is still in its loop over the streams that a GOAWAY has refused. To free one of them there crashes the process.
 */
function deferred(signal: AbortSignal): AbortSignal {
  if (signal.aborted) return signal;
  const later = new AbortController();
  signal.addEventListener("abort", () => setImmediate(() => later.abort(signal.reason)), { once: true });
  return later.signal;
}

const jwk = (publicKey: Uint8Array) => ({ kty: "OKP", crv: "Ed25519", x: Buffer.from(publicKey).toString("base64url") });

export const signingKey: typeof web.signingKey = (seed) => {
  const { publicKey } = web.signingKey(seed);
  const key = crypto.createPrivateKey({ format: "jwk", key: { ...jwk(publicKey), d: Buffer.from(seed).toString("base64url") } });
  return { publicKey, sign: (message) => crypto.sign(null, message, key) };
};

// ZIP-215 accepts all that OpenSSL does, and a little more, which a validator may use.
export const verify: typeof web.verify = (signature, message, key) =>
  crypto.verify(null, message, { format: "jwk", key: jwk(key) }, signature) || web.verify(signature, message, key);

const cached = (name: string) => path.join(process.env.XDG_CACHE_HOME || path.join(os.homedir(), ".cache"), "megablock", name);

export const shelf: typeof web.shelf = {
  read: (name) => new Uint8Array(fs.readFileSync(cached(name))),
  write(name, bytes) {
    const draft = `${cached(name)}.${crypto.randomUUID()}`;
    fs.mkdirSync(path.dirname(draft), { recursive: true, mode: 0o700 });
    fs.writeFileSync(draft, bytes);
    fs.renameSync(draft, cached(name));
  },
};
