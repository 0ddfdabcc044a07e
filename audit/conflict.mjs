// Says two things for one position with a validator's keys, to one node of the audit's own network. Of the mesh it knows only how to send a message.
// docs/reference/peers.md leaves these encodings to the packages `mesh`, `signer` and `engine/wire`.
import { X509Certificate, createPublicKey, sign } from "node:crypto";
import { once } from "node:events";
import * as tls from "node:tls";
import * as W from "./wire.mjs";

const STEPS = ["proposal", "prevote", "precommit"];
const der = (tag, ...parts) => { const b = W.cat(...parts); return W.cat(tag, ...(b.length < 128 ? [] : [0x81]), b.length, b); }; // of under 256 bytes
function certificate(key) { // a mere envelope for the key
  const ed25519 = der(0x30, W.unhex("06032b6570")), nobody = der(0x30), time = der(0x17, "000101000000Z");
  const body = der(0x30, der(2, 1), ed25519, nobody, der(0x30, time, time), nobody, createPublicKey(key).export({ format: "der", type: "spki" }));
  return new X509Certificate(der(0x30, body, ed25519, der(3, 0, sign(null, body, key)))).toString();
}

// `block` is a byte that stands for one, or 0 for nil. The signature is `key`'s.
function statement(key, chain, { kind, height, round }, block) {
  const seconds = Math.floor(Date.now() / 1000), hash = Buffer.alloc(32, block), proposes = kind === "proposal", first = proposes ? 5 : 4;
  const signed = W.cat(8, proposes ? 32 : STEPS.indexOf(kind), W.fixed(2, height), W.fixed(3, round), proposes ? W.cat(32, W.uint(2n ** 64n - 1n)) : "",
    block ? W.field(first, W.cat(W.field(1, hash), W.field(2, W.cat(8, 1, W.field(2, hash))))) : "", W.field(first + 1, W.cat(8, W.uint(seconds))), W.field(first + 2, chain));
  return W.cat(W.uint(height), W.uint(round), STEPS.indexOf(kind), block ? W.cat(1, hash, hash) : 0, proposes ? 0 : "", W.uint(BigInt(seconds) * 10n ** 9n),
    sign(null, W.cat(W.uint(signed.length), signed), key), proposes ? W.cat(1, block) : "");
}

// Sends one statement on a connection of its own, as a second copy of the validator would, and returns that connection. If `forged`, the wrong key signs.
export async function say(validator, witness, genesis, position, block, forged) {
  const hash = W.genesisHash(genesis), key = validator.account("node").key, body = statement(forged ? key : validator.account("consensus").key, hash.slice(0, 50), position, block);
  const link = tls.connect({ host: "127.0.0.1", port: witness.port - 1, ALPNProtocols: [`megablock/2/${hash}/votes`], rejectUnauthorized: false, key: key.export({ format: "pem", type: "pkcs8" }), cert: certificate(key) });
  await once(link.resume(), "secureConnect");
  link.on("error", () => {}).write(W.cat(1, position.kind === "proposal" ? 0x11 : 0x10, 0, W.u64be(body.length), body));
  return link;
}
