import { randomBytes } from "@noble/hashes/utils";
import { base64 } from "@scure/base";
import { signingKey, verify } from "#platform";
import { wellFormed } from "./errors.js";
import { compare, concat, decode, equal, hash, hex, Reader, tag, unhex } from "./format/bytes.js";
import { tree } from "./format/merkle.js";
import { PublicKey } from "./format/public_key.js";
import { assemble, type Body, encodeBody, type Leg, memoBytes, type Party, Policy, readBody, revokeLeg, type Seal, sealed, type SignedTransaction, unsent } from "./format/transaction.js";
import { Address } from "./format/values.js";

/** Makes signatures. A hardware module can be one. */
export interface Signer {
  readonly address: Address;
  /** Unless it makes plain Ed25519 signatures, the key with that address. It then signs the message's SHA-256: see `PublicKey.normalize`. Plain bytes are ignored. */
  readonly publicKey?: PublicKey | Uint8Array;
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** A key in memory. */
export class Key implements Signer {
  readonly address: Address;
  readonly sign: (message: Uint8Array) => Uint8Array;

  /** Takes a seed of 32 bytes, or the text of a key's file. */
  constructor(seed: Uint8Array | string) {
    const key = signingKey(typeof seed === "string" ? unhex(seed.trim(), 32) : Uint8Array.from(seed));
    this.address = new Address(key.publicKey);
    this.sign = key.sign;
  }
}

/** Has legs act for an account whose lock is a policy, or one key. Name the account if its keys have been replaced. */
export function actingFor(keys: Policy | Address, account?: Address): (leg: Leg) => Leg {
  const policy = keys instanceof Policy ? keys : new Policy(1, [keys], { asItIs: true });
  const party = { account: account ?? policy.lock, policy };
  return (leg) => ({ ...leg, party });
}

/**
 * Makes a transaction a keyed payment. Store the deadline with the key before the first sending, and give the same two to every retry.
 * Then at most one of them ever runs. A retry that takes a new deadline from the clock can pay again, once the key is forgotten.
 */
export interface Once {
  /** Any 1 to 64 bytes, such as a UUID. It belongs to the first party, or else the sender. */
  key: string | Uint8Array;
  /** The payment takes effect by then, or never. */
  deadline: Date;
  /** The key is remembered for ten minutes after the deadline, and for so many more. */
  keepMinutes?: number;
}

export interface Terms {
  once?: Once;
  legs: Leg[];
  memo?: string | Uint8Array;
  /** A number that the first party, or else the sender, can use only once. */
  reference?: bigint;
  /** Bytes of state bought for each leg. */
  growth?: bigint;
}

/**
 * What to sign and send. `key` is the sender, who pays the network. It and the cosigners seal for the legs' parties.
 * Somebody else may have written a proposal, so only the cosigners seal that.
 */
export type Transaction = { key: Signer; cosigners?: Signer[] } & (Terms | { proposal: Proposal });

/** A time that the chain has most likely passed, for whoever has not seen the chain. */
const surelyPassed = () => Date.now() - 3600 * 1000;

/** A key is priced from its start on, which is a time that the chain has passed. */
function keyed({ key, deadline, keepMinutes = 0 }: Once, start: number): Pick<Body, "once" | "times"> {
  const end = deadline instanceof Date ? deadline.getTime() : NaN;
  wellFormed(key && end > 0, "`once` needs a key and its deadline, which is a Date");
  return { once: { key: memoBytes(key), keepMinutes }, times: { notBefore: BigInt(Math.min(start, end)), notAfter: BigInt(end) } };
}

function bodyOf({ legs, memo, reference, growth, once }: Terms, genesis: Uint8Array, sender: Address | undefined, start: number): Body {
  const parties: Party[] = [];
  if (legs.some((leg) => leg.party)) {
    legs = legs.map((leg) => (leg.party || !sender ? leg : actingFor(sender)(leg)));
    for (const { party } of legs) {
      wellFormed(party, "each leg of a proposal must act for a party");
      const known = parties.find((other) => other.account.equals(party.account));
      wellFormed(!known || known.policy.lock.equals(party.policy.lock), `the party ${party.account} has two policies`);
      if (!known) parties.push(party);
    }
  }
  return unsent({ genesis, legs, memo: memoBytes(memo), parties, reference, growth, ...(once && keyed(once, start)) } as Body);
}

/** A signer of Ed25519 may well have a `publicKey` of its own, in bytes. */
const otherKeyOf = ({ publicKey }: Pick<Signer, "publicKey">) => (publicKey instanceof PublicKey ? publicKey : undefined);

interface Signature {
  party: number;
  key: Address;
  publicKey?: PublicKey;
  signature: Uint8Array;
}

/** For each party, who gives its seals, as far as there are enough: signatures that were made before, or signers. */
function sealers({ parties }: Body, t: Transaction): { key: number; signer: Omit<Signer, "address"> }[][] {
  const { cosigners = [] } = t;
  const [made, signers] = "proposal" in t ? [t.proposal.signatures, cosigners] : [[], [t.key, ...cosigners]];
  return parties.map(({ policy }, party) => policy.keys.flatMap((address, key) => {
    const earlier = made.find((s) => s.party === party && s.key.equals(address));
    const signer = earlier ? { publicKey: earlier.publicKey, sign: () => earlier.signature } : signers.find((s) => s.address.equals(address));
    return signer ? [{ key, signer }] : [];
  }).slice(0, policy.threshold));
}

async function seal(body: Body, t: Transaction): Promise<Seal[]> {
  const seals: Seal[] = [];
  for (const [party, sources] of sealers(body, t).entries()) {
    const { account, policy } = body.parties[party];
    wellFormed(sources.length >= policy.threshold, `the party ${account} has ${sources.length} of the ${policy.threshold} seals that it needs`);
    for (const { key, signer } of sources) seals.push({ key, path: [], signature: await signer.sign(sealed(body, account)) });
  }
  return seals;
}

/** A transaction that lacks only its sender's signature. */
export interface Draft {
  body: Body;
  signed: Uint8Array;
  seals: Seal[];
}

export function bodyFor(t: Transaction, genesis: Uint8Array, expiry: bigint, salt = 0n, chainTime = 0): Body {
  const terms = "proposal" in t ? t.proposal.body : bodyOf(t, genesis, t.key.address, chainTime || surelyPassed());
  wellFormed(equal(terms.genesis, genesis), "the proposal is for another network");
  const others = [t.key, ...sealers(terms, t).flat().map(({ signer }) => signer)].flatMap((signer) => otherKeyOf(signer) ?? []).sort((a, b) => compare(a.encoded, b.encoded));
  const keys = others.filter((key, i) => i === 0 || !key.address.equals(others[i - 1].address));
  return { ...terms, sender: t.key.address, salt, expiry, keys: keys.length > 0 ? keys : undefined };
}

export async function draft(t: Transaction, genesis: Uint8Array, expiry: bigint, salt = new Reader(randomBytes(8)).u64(), chainTime = 0): Promise<Draft> {
  const body = bodyFor(t, genesis, expiry, salt, chainTime);
  return { body, signed: encodeBody(body), seals: await seal(body, t) };
}

/** Signs up to 1,024 drafts of one sender with one signature. */
export async function signTogether(key: Signer, drafts: Draft[]): Promise<SignedTransaction[]> {
  wellFormed(drafts.length >= 1 && drafts.length <= 1024, "one signature stands for 1 to 1,024 transactions");
  const shared = drafts.length > 1 ? tree(drafts.map((d) => hash(d.signed))) : undefined;
  const signature = await key.sign(shared ? concat(tag("R"), shared.root) : drafts[0].signed);
  return drafts.map((d, i) => assemble(d.body, d.signed, d.seals, shared?.paths[i] ?? [], signature));
}

const threeDaysMs = 3 * 24 * 3600 * 1000;
/** A revocation can have an idempotency key remembered for somewhat longer than this. */
const maxProposalLifeMs = 90 * 24 * 3600 * 1000;

/** A transaction that its parties seal offline, and that anyone may then send. `megablock sign` and `send` take its JSON. */
export class Proposal {
  readonly signatures: Signature[] = [];

  private constructor(readonly body: Body) {
    wellFormed(body.times && equal(encodeBody(body), encodeBody(unsent(body))), "a proposal has times, and no sender, salt or expiry");
    wellFormed(!body.once || Number(body.times.notAfter) - Date.now() <= maxProposalLifeMs,
      "the deadline lies over 90 days ahead by this machine's clock, so the proposal could not be revoked: give it a reference in place of an idempotency key");
  }

  /** With an idempotency key it is good until that one's deadline. With a reference it is good for three days, unless the terms say otherwise. */
  static create(genesis: { hash: Uint8Array }, terms: Terms & { notBefore?: Date } & ({ once: Once; notAfter?: never } | { reference: bigint; notAfter?: Date })): Proposal {
    const body = bodyOf(terms, genesis.hash, undefined, terms.notBefore?.getTime() ?? surelyPassed());
    wellFormed(body.parties.length > 0, "each leg of a proposal must act for a party");
    if (body.once) return new Proposal(body);
    const notBefore = terms.notBefore?.getTime() ?? 0;
    const notAfter = terms.notAfter?.getTime() ?? Math.max(notBefore, Date.now()) + threeDaysMs;
    return new Proposal({ ...body, times: { notBefore: BigInt(notBefore), notAfter: BigInt(notAfter) } });
  }

  /** Reads a proposal's file, and checks each of its seals. */
  static parse(file: string): Proposal {
    const json = JSON.parse(file.replace(/^\uFEFF/, "")) as { proposal: string; seals?: { party?: number; key: string; signature: string; public_key?: string }[] } | null;
    wellFormed(typeof json?.proposal === "string", "the file holds no proposal");
    // readBody knows where a body ends by the signature that follows.
    const proposal = new Proposal(decode(concat(base64.decode(json.proposal), new Uint8Array(64)), (r) => [readBody(r), r.raw(64)] as const)[0]);
    for (const { party = 0, key, signature, public_key: text } of json.seals ?? []) {
      proposal.#add({ party, key: Address.parse(key), publicKey: text ? PublicKey.parse(text) : undefined, signature: base64.decode(signature) });
    }
    return proposal;
  }

  /**
   * The proposal by which the first party takes this one back, for `Client.revoke`. It uses this one's reference, or else its idempotency key
   * until this one's own deadline. Name the first party's keys if they have been replaced since.
   */
  revocation(keys: Policy | Address = this.body.parties[0].policy): Proposal {
    const { genesis, parties, reference, once, times } = this.body;
    const [legs, notAfter] = [[actingFor(keys, parties[0].account)(revokeLeg())], new Date(Number(times?.notAfter))];
    return Proposal.create({ hash: genesis }, once ? { legs, once: { key: once.key, deadline: notAfter } } : { legs, reference: reference ?? 0n, notAfter });
  }

  /** What the signers compare, over a channel that they trust. */
  get digest(): string {
    return hex(hash(encodeBody(this.body)));
  }

  /** Seals for each party that has the signer among its keys. */
  async sign(signer: Signer): Promise<this> {
    const mine = [...this.body.parties.entries()].filter(([, { policy }]) => policy.keys.some((key) => key.equals(signer.address)));
    wellFormed(mine.length > 0, `no party has the key ${signer.address}`);
    for (const [party, { account }] of mine) this.#add({ party, key: signer.address, publicKey: otherKeyOf(signer), signature: await signer.sign(sealed(this.body, account)) });
    return this;
  }

  #add(s: Signature): void {
    const party = this.body.parties[s.party];
    const signs = (message: Uint8Array) => (s.publicKey ? s.publicKey.address.equals(s.key) && s.publicKey.verifies(s.signature, message) : verify(s.signature, message, s.key.bytes));
    wellFormed(party?.policy.keys.some((key) => key.equals(s.key)) && signs(sealed(this.body, party.account)),
      `the seal of ${s.key} is not for this proposal`);
    if (!this.signatures.some((other) => other.party === s.party && other.key.equals(s.key))) this.signatures.push(s);
  }

  toJSON(): object {
    const seals = this.signatures.map(({ party, key, publicKey, signature }) => ({ party, key: key.hex, signature: base64.encode(signature), public_key: publicKey?.toString() }));
    return { proposal: base64.encode(encodeBody(this.body)), seals };
  }
}
