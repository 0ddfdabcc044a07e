// Signers of other kinds than Ed25519: docs/use/keys.md.
import { base64urlnopad } from "@scure/base";
import { wellFormed } from "./errors.js";
import { concat, hash, utf8, Writer } from "./format/bytes.js";
import { ecdsaKey, PublicKey } from "./format/public_key.js";
import type { Address } from "./format/values.js";
import type { Signer } from "./signing.js";

/** A key of P-256 or secp256k1 in memory. */
export class EcdsaKey implements Signer {
  readonly address: Address;
  readonly publicKey: PublicKey;
  readonly sign: (message: Uint8Array) => Uint8Array;

  /** Takes a secret of 32 bytes. */
  constructor(kind: "p256" | "secp256k1", secret: Uint8Array) {
    ({ publicKey: this.publicKey, sign: this.sign } = ecdsaKey(kind, Uint8Array.from(secret)));
    this.address = this.publicKey.address;
  }
}

const es256 = -7;
const pointBytes = 65;

let lastRequest: Promise<unknown> = Promise.resolve();

/** A browser allows a page one request to an authenticator at a time. */
function inTurn(request: () => Promise<Credential | null>): Promise<PublicKeyCredential> {
  const answer = lastRequest.then(request);
  lastRequest = answer.catch(() => undefined);
  return answer as Promise<PublicKeyCredential>;
}

/** A key that a browser's authenticator keeps, and signs with only once it has verified its user. It signs only at the origin that has created it. */
export class Passkey implements Signer {
  readonly address: Address;

  private constructor(readonly id: Uint8Array, readonly publicKey: PublicKey, private readonly site?: string) {
    this.address = publicKey.address;
  }

  /** Asks the user to create one. Store `String(passkey)`, which is no secret: an authenticator tells its public key only this once. */
  static async create({ user, site = location.hostname }: { user: string; site?: string }): Promise<Passkey> {
    const credential = await inTurn(() => navigator.credentials.create({ publicKey: {
      rp: { id: site, name: site },
      // An authenticator replaces a key whose user has the same ID, and the account would be lost with it.
      user: { id: crypto.getRandomValues(new Uint8Array(32)), name: user, displayName: user },
      challenge: utf8("megablock passkey").slice(),
      pubKeyCredParams: [{ type: "public-key", alg: es256 }],
      authenticatorSelection: { userVerification: "required", residentKey: "preferred" },
    } }));
    const client = JSON.parse(new TextDecoder().decode(credential.response.clientDataJSON)) as { origin: string; crossOrigin?: boolean };
    wellFormed(!client.crossOrigin, "a passkey cannot sign in a frame of another origin");
    const info = (credential.response as AuthenticatorAttestationResponse).getPublicKey();
    wellFormed(info, "the browser does not tell the passkey's public key");
    return new Passkey(new Uint8Array(credential.rawId), PublicKey.ofPasskey(new Uint8Array(info).subarray(-pointBytes), site, client.origin), site);
  }

  /**
   * Returns the same credential as a key that is bound to an origin, and so has another address. Make that the account's lock
   * if `publicKey.kind` is "passkey", for which any subdomain can sign, or before the wallet moves to another origin of its site.
   */
  boundTo(origin = location.origin): Passkey {
    return new Passkey(this.id, PublicKey.ofPasskey(this.publicKey.point, this.site || location.hostname, origin), this.site);
  }

  /** Reads what `toString` wrote. */
  static parse(text: string): Passkey {
    const [publicKey, id = "", site] = text.trim().split(" ");
    return new Passkey(base64urlnopad.decode(id), PublicKey.parse(publicKey), site);
  }

  toString(): string {
    return [this.publicKey, base64urlnopad.encode(this.id), this.site].join(" ");
  }

  async sign(message: Uint8Array): Promise<Uint8Array> {
    const credential = await inTurn(() => navigator.credentials.get({ publicKey: {
      challenge: hash(message).slice(), rpId: this.site, allowCredentials: [{ type: "public-key", id: this.id.slice() }], userVerification: "required",
    } }));
    const { signature, authenticatorData, clientDataJSON } = credential.response as AuthenticatorAssertionResponse;
    return concat(this.publicKey.normalize(new Uint8Array(signature)), new Writer().bytes(new Uint8Array(authenticatorData)).done(), new Uint8Array(clientDataJSON));
  }
}
