// Keys that are not of Ed25519, which go by a hash wherever an address stands: docs/reference/encoding.md.
import { ed25519 } from "@noble/curves/ed25519";
import { p256 } from "@noble/curves/nist";
import { secp256k1 } from "@noble/curves/secp256k1";
import { base64urlnopad } from "@scure/base";
import { wellFormed } from "../errors.js";
import { concat, decode, equal, hash, hex, type Reader, tag, unhex, utf8 } from "./bytes.js";
import { Address } from "./values.js";

/** Each kind's byte and curve, and as how many bytes a signature of it is priced. */
const kinds = { p256: { byte: 1, curve: p256, bytes: 600 }, passkey: { byte: 2, curve: p256, bytes: 1100 }, secp256k1: { byte: 3, curve: secp256k1, bytes: 1200 } };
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

/** A key of ECDSA. It takes charter format 4. */
export class PublicKey {
  readonly address: Address;

  private constructor(readonly kind: KeyKind, readonly encoded: Uint8Array) {
    this.address = new Address(hash(tag("E"), encoded));
  }

  /** Takes a point as SEC 1 has it, compressed or not. */
  static of(kind: KeyKind, point: Uint8Array): PublicKey {
    const compressed = kinds[kind].curve.Point.fromHex(point).toBytes(true);
    for (let nonce = 0; ; nonce++) {
      const key = new PublicKey(kind, concat(tag(kinds[kind].byte), compressed, tag(nonce)));
      if (isKey(key.address) || nonce === 255) return key;
    }
  }

  static read(r: Reader): PublicKey {
    const encoded = r.raw(35);
    const kind = (Object.keys(kinds) as KeyKind[]).find((name) => kinds[name].byte === encoded[0]);
    wellFormed(kind, "a key is of an unknown kind");
    return new PublicKey(kind, encoded);
  }

  /** Reads what `toString` wrote. */
  static parse(text: string): PublicKey {
    return decode(unhex(text.trim()), (r) => PublicKey.read(r));
  }

  toString(): string {
    return hex(this.encoded);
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
      const digest = this.kind === "passkey" ? assertedDigest(hash(message), signature.subarray(64)) : hash(message);
      return (this.kind === "passkey" || signature.length === 64)
        && kinds[this.kind].curve.verify(signature.subarray(0, 64), digest, this.encoded.subarray(1, 34), { lowS: true, format: "compact" });
    } catch {
      return false;
    }
  }
}

/** What an authenticator has signed. It throws unless its user was present and verified, and its client was given the challenge. */
function assertedDigest(challenge: Uint8Array, assertion: Uint8Array): Uint8Array {
  const [authenticator, client] = decode(assertion, (r) => [r.bytes(), r.raw(r.left)]);
  const start = utf8(`{"type":"webauthn.get","challenge":"${base64urlnopad.encode(challenge)}"`);
  wellFormed(assertion.length <= maxAssertionBytes && authenticator.length >= 37 && (authenticator[32] & 5) === 5 && equal(client.subarray(0, start.length), start), "the assertion is not for that message");
  return hash(authenticator, hash(client));
}

/** Signs with a secret of P-256 or secp256k1. */
export function ecdsaKey(kind: "p256" | "secp256k1", secret: Uint8Array): { publicKey: PublicKey; sign: (message: Uint8Array) => Uint8Array } {
  const { curve } = kinds[kind];
  return { publicKey: PublicKey.of(kind, curve.getPublicKey(secret)), sign: (message) => curve.sign(hash(message), secret, { lowS: true }).toBytes("compact") };
}
