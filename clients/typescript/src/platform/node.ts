// What differs between platforms, for Node.js: HTTP/2, and OpenSSL's much faster Ed25519.
import { createConnectTransport, Http2SessionManager } from "@connectrpc/connect-node";
import * as crypto from "node:crypto";
import * as web from "./web.js";

export function dial({ url, interceptors, tls, http1 }: web.Dial): web.Connection {
  const common = { baseUrl: url, interceptors, acceptCompression: [] };
  if (http1) return { transport: (readMaxBytes) => createConnectTransport({ ...common, readMaxBytes, httpVersion: "1.1", nodeOptions: tls }), duplex: false, close() {} };
  const sessionManager = new Http2SessionManager(url, { pingIntervalMs: 10_000 }, tls);
  return { transport: (readMaxBytes) => createConnectTransport({ ...common, readMaxBytes, httpVersion: "2", sessionManager }), duplex: true, close: () => sessionManager.abort() };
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
