// Keys that are not of Ed25519, which go by a hash wherever an address stands: docs/reference/encoding.md.
import { ed25519 } from "@noble/curves/ed25519";
import { p256 } from "@noble/curves/nist";
import { secp256k1 } from "@noble/curves/secp256k1";
import { base64urlnopad } from "@scure/base";
import { wellFormed } from "../errors.js";
import { concat, decode, equal, hash, hex, type Reader, tag, unhex, utf8 } from "./bytes.js";
import { Address } from "./values.js";

/** Each kind's byte and curve, and as how many bytes a signature of it is priced. */
const kinds = {
  p256: { byte: 1, curve: p256, bytes: 600 },
  /** The first form of a passkey, for which any page of its site's domain or of a subdomain can sign. Make no new one. */
  passkey: { byte: 2, curve: p256, bytes: 1100 },
  secp256k1: { byte: 3, curve: secp256k1, bytes: 1200 },
  "bound-passkey": { byte: 4, curve: p256, bytes: 1100 },
};
export type KeyKind = keyof typeof kinds;

export const maxAssertionBytes = 512;

/** Whether an address is a point of the curve's prime order, as every key is. So is one in sixteen of all others. */
export function isKey({ bytes, ofSeveralKeys }: Address): boolean {
  try {
    const point = ed25519.Point.fromHex(bytes);
    return !ofSeveralKeys && point.isTorsionFree() && !point.isSmallOrder();
  } catch {
    return false;
  }
}

/** A key of ECDSA. It takes charter format 4, and a bound passkey format 5. */
export class PublicKey {
  readonly address: Address;

  private constructor(readonly kind: KeyKind, readonly encoded: Uint8Array) {
    this.address = new Address(hash(tag("E"), encoded));
  }

  /** Takes a point as SEC 1 has it, compressed or not. */
  static of(kind: Exclude<KeyKind, "bound-passkey">, point: Uint8Array): PublicKey {
    wellFormed(kinds[kind] !== kinds["bound-passkey"], "a passkey needs its site and origin");
    return PublicKey.#named(kind, point, new Uint8Array());
  }

  /** A passkey that signs only for pages of one origin, such as `location.origin`. Its site is WebAuthn's RP ID. */
  static ofPasskey(point: Uint8Array, site: string, origin: string): PublicKey {
    const url = new URL(origin);
    wellFormed(url.origin === origin && `.${url.hostname}`.endsWith(`.${site}`), `${origin} is no origin of the site ${site}, so the passkey could never sign`);
    return PublicKey.#named("bound-passkey", point, hash(hash(utf8(site)), utf8(origin)));
  }

  static #named(kind: KeyKind, point: Uint8Array, binding: Uint8Array): PublicKey {
    const compressed = kinds[kind].curve.Point.fromHex(point).toBytes(true);
    for (let nonce = 0; ; nonce++) {
      const key = new PublicKey(kind, concat(tag(kinds[kind].byte), compressed, tag(nonce), binding));
      if (isKey(key.address) || nonce === 255) return key;
    }
  }

  static read(r: Reader): PublicKey {
    const encoded = r.raw(35);
    const kind = (Object.keys(kinds) as KeyKind[]).find((name) => kinds[name].byte === encoded[0]);
    wellFormed(kind, "a key is of an unknown kind");
    return new PublicKey(kind, kind === "bound-passkey" ? concat(encoded, r.raw(32)) : encoded);
  }

  /** Reads what `toString` wrote. */
  static parse(text: string): PublicKey {
    return decode(unhex(text.trim()), (r) => PublicKey.read(r));
  }

  toString(): string {
    return hex(this.encoded);
  }

  /** As SEC 1 has it, compressed. */
  get point(): Uint8Array {
    return this.encoded.subarray(1, 34);
  }

  /** Whether its signatures end in WebAuthn's assertion. */
  get asserts(): boolean {
    return this.kind === "passkey" || this.kind === "bound-passkey";
  }

  get pricedBytes(): number {
    return kinds[this.kind].bytes;
  }

  /** The one form of an ECDSA signature that is valid: r and then the lower s. It takes that with either s, as WebCrypto gives it, or ASN.1. */
  normalize(signature: Uint8Array): Uint8Array {
    return kinds[this.kind].curve.Signature.fromBytes(signature, signature.length === 64 ? "compact" : "der").normalizeS().toBytes("compact");
  }

  /** Takes a signature of 64 bytes, and after a passkey's its assertion. */
  verifies(signature: Uint8Array, message: Uint8Array): boolean {
    try {
      const digest = this.asserts ? assertedDigest(hash(message), signature.subarray(64), this.encoded.subarray(35)) : hash(message);
      return (this.asserts || signature.length === 64)
        && kinds[this.kind].curve.verify(signature.subarray(0, 64), digest, this.point, { lowS: true, format: "compact" });
    } catch {
      return false;
    }
  }
}

/** What an authenticator has signed. It throws unless its user was present and verified, and its client was given the challenge. The binding may be empty. */
function assertedDigest(challenge: Uint8Array, assertion: Uint8Array, binding: Uint8Array): Uint8Array {
  const [authenticator, client] = decode(assertion, (r) => [r.bytes(), r.raw(r.left)]);
  const start = utf8(`{"type":"webauthn.get","challenge":"${base64urlnopad.encode(challenge)}"`);
  wellFormed(assertion.length <= maxAssertionBytes && authenticator.length >= 37 && (authenticator[32] & 5) === 5 && equal(client.subarray(0, start.length), start), "the assertion is not for that message");
  wellFormed(binding.length === 0 || isBoundTo(binding, authenticator.subarray(0, 32), client.subarray(start.length)), "the assertion is from another origin");
  return hash(authenticator, hash(client));
}

/** Takes what follows the challenge in the client's data. Some browsers leave out crossOrigin, and some escape slashes. */
function isBoundTo(binding: Uint8Array, siteHash: Uint8Array, client: Uint8Array): boolean {
  const [, origin, rest] = /^,"origin":"([^"]*)"(.*)$/s.exec(String.fromCharCode(...client)) ?? []; // Each character is one byte.
  return origin !== undefined && !rest.includes('"crossOrigin":true')
    && equal(hash(siteHash, Uint8Array.from(origin.replaceAll("\\/", "/"), (c) => c.charCodeAt(0))), binding);
}

/** Signs with a secret of P-256 or secp256k1. */
export function ecdsaKey(kind: "p256" | "secp256k1", secret: Uint8Array): { publicKey: PublicKey; sign: (message: Uint8Array) => Uint8Array } {
  const { curve } = kinds[kind];
  return { publicKey: PublicKey.of(kind, curve.getPublicKey(secret)), sign: (message) => curve.sign(hash(message), secret, { lowS: true }).toBytes("compact") };
}
