import { bech32m } from "@scure/base";
import { wellFormed } from "../errors.js";
import { compare, concat, decode, hash, hex, type Reader, tag, utf8, Writer, zeros } from "./bytes.js";
import { type Path, readPath, writePath } from "./merkle.js";
import { isKey, maxAssertionBytes, PublicKey } from "./public_key.js";
import { Address, decodeValues, showCall, showValue, unpadded, type Value, writeValue } from "./values.js";

export const maxLegs = 16;
const maxBytes = 128 << 10;
const maxSeals = 32;
const maxFeeds = 64;
const maxPath = 10;
export const maxKeyBytes = 64;
/** For so long after its deadline every idempotency key is remembered. */
export const leastKeepMinutes = 10;
export const maxKeyLifeMinutes = 7 * 24 * 60;
const maxRevocationLifeMinutes = 100 * 24 * 60;
export const minuteMs = 60_000n;

/** Any `threshold` of some keys. */
export class Policy {
  readonly keys: readonly Address[];

  /** It refuses a member that can be no key, such as most other policies' locks, unless it is to take a policy as it already is. */
  constructor(readonly threshold: number, keys: readonly Address[], { asItIs = false } = {}) {
    for (const key of asItIs ? [] : keys) wellFormed(isKey(key), `${key} cannot be in a policy: it is no key, so it is mistyped or stands for several`);
    this.keys = keys.toSorted((a, b) => compare(a.bytes, b.bytes));
    wellFormed(keys.length <= maxSeals && threshold >= 1 && threshold <= keys.length, "a policy has 1 to 32 keys, and a threshold from 1 to their number");
    wellFormed(new Set(keys.map((key) => key.hex)).size === keys.length, "a policy has a key twice");
  }

  encode(): Uint8Array {
    const w = new Writer().u8(this.threshold);
    return w.list(this.keys, (key) => w.raw(key.bytes)).done();
  }

  /** The address of a new account with these keys, and what the node leg `lock` takes to give them to an old one. */
  get lock(): Address {
    return this.keys.length === 1 ? this.keys[0] : new Address(hash(tag("K"), this.encode()), { ofSeveralKeys: true });
  }

  /** The lock as others should be given it: that of several keys is `mbp1…`, which nobody can take for a key. */
  toString(): string {
    return bech32m.encode(this.keys.length === 1 ? "mb" : "mbp", bech32m.toWords(this.lock.bytes));
  }
}

/** An account, and the keys that its lock stands for. */
export interface Party {
  account: Address;
  policy: Policy;
}

/** Stands, among a leg's arguments, for a value that an earlier leg returns. Both count from 0. */
export class Feed {
  constructor(readonly leg: number, readonly value: number) {}
}

export interface Leg {
  /** Empty for a node leg. */
  application: string;
  call: Uint8Array;
  /** What is inserted into the call, by rising offset. */
  feeds?: { offset: number; from: Feed }[];
  /** Whom it acts for, if not the sender. */
  party?: Party;
}

/** Makes a leg for an application that is written on appkit, or with an empty name for the node. */
export function leg(application: string, method: string, ...values: (Value | Feed)[]): Leg {
  const w = new Writer().name(method);
  const feeds: Leg["feeds"] = [];
  for (const value of values) {
    if (value instanceof Feed) feeds.push({ offset: w.done().length, from: value });
    else writeValue(w, value);
  }
  return { application, call: w.done(), feeds };
}

/** The node leg that uses its transaction's idempotency key or reference, and is then rejected as `revoked`. */
export const revokeLeg = (): Leg => leg("", "revoke");

export const isRevocation = ({ legs }: Body): boolean => legs.length === 1 && !legs[0].application && compare(legs[0].call, revokeLeg().call) === 0;

/** A leg's call as the command line writes it, with `%1.0` for a feed of value 0 of leg 1. */
export function showLeg({ call, feeds = [] }: Leg): string {
  try {
    const after = feeds.flatMap(({ offset, from }, i) => [`%${from.leg}.${from.value}`, ...decodeValues(call.subarray(offset, feeds[i + 1]?.offset)).map(showValue)]);
    return [showCall(call.subarray(0, feeds[0]?.offset)), ...after].join(" ");
  } catch {
    return showValue(call);
  }
}

/** All that a transaction's signature covers. */
export interface Body {
  sender: Address;
  salt: bigint;
  expiry: bigint;
  genesis: Uint8Array;
  /** If there are parties, each leg has one of them. */
  legs: Leg[];
  memo: Uint8Array;
  parties: Party[];
  reference?: bigint;
  /** In Unix milliseconds. */
  times?: { notBefore: bigint; notAfter: bigint };
  growth?: bigint;
  /** The idempotency key, whose deadline is `notAfter`, and for how many more than ten minutes after that it is remembered. */
  once?: { key: Uint8Array; keepMinutes: number };
  /** Those of the sender and of the seals that are not of Ed25519, by rising encoding. Seals cover them unless there are times. */
  keys?: PublicKey[];
}

const keyNamed = ({ keys }: Body, name: Address) => keys?.find((key) => key.address.equals(name));

/** As how many bytes a body's signatures are priced. Each listed key counts for every signature that it could give. */
export const signingBytesOf = ({ keys = [], sender, parties }: Body): number => keys.reduce((sum, { address, pricedBytes }) =>
  sum + pricedBytes * [sender, ...parties.flatMap(({ policy }) => policy.keys)].filter((key) => key.equals(address)).length, 0);

/** The Unix minute until whose start a body's idempotency key is remembered at least. */
export const keyEndOf = ({ times, once }: Body): bigint => (times?.notAfter ?? 0n) / minuteMs + BigInt(1 + leastKeepMinutes + (once?.keepMinutes ?? 0));

/** For how many minutes a body's idempotency key may have to be remembered, which its price goes by. */
export const keyLifeOf = (body: Body): bigint => (body.once ? keyEndOf(body) - (body.times?.notBefore ?? 0n) / minuteMs : 0n);

/** Whether two bodies do the same for the same accounts, whoever signed and sent them, and whenever. */
export function doTheSame(a: Body, b: Body): boolean {
  const gist = ({ legs, memo, sender }: Body) => JSON.stringify([hex(memo), legs.map((l) => [l.application, hex(unpadded(l.call)), l.feeds ?? [], (l.party?.account ?? sender).hex])]);
  return gist(a) === gist(b);
}

export interface Seal {
  /** An index into its party's policy. */
  key: number;
  path: Path;
  signature: Uint8Array;
}

export interface SignedTransaction {
  id: string;
  body: Body;
  bytes: Uint8Array;
}

function check(body: Body): void {
  const { legs, parties, reference, times, growth, once, keys = [] } = body;
  wellFormed(legs.length >= 1 && legs.length <= maxLegs, `a transaction has 1 to ${maxLegs} legs`);
  wellFormed(reference !== 0n && growth !== 0n, "a reference or a growth is zero");
  wellFormed(new Set(parties.map((party) => party.account.hex)).size === parties.length, "an account is a party twice");
  wellFormed(parties.every((party) => legs.some((leg) => leg.party?.account.equals(party.account))), "a party acts in no leg");
  wellFormed(parties.reduce((seals, party) => seals + party.policy.threshold, 0) <= maxSeals, `the parties need over ${maxSeals} seals`);
  wellFormed(!times || once || (parties.length > 0 && reference), "times need parties and a reference, or an idempotency key");
  if (once) {
    wellFormed(once.key.length >= 1 && once.key.length <= maxKeyBytes && times && !reference, `an idempotency key has 1 to ${maxKeyBytes} bytes, and goes with times and without a reference`);
    wellFormed(Number.isInteger(once.keepMinutes) && once.keepMinutes >= 0 && once.keepMinutes <= maxKeyLifeMinutes && keyLifeOf(body) <= (isRevocation(body) ? maxRevocationLifeMinutes : maxKeyLifeMinutes),
      "an idempotency key is remembered for a week at most, in whole minutes, or for 100 days by a revocation");
  }
  wellFormed(keys.length <= 1 + maxSeals && keys.every((key, i) => i === 0 || compare(keys[i - 1].encoded, key.encoded) < 0), "the keys are too many, or out of order");
  wellFormed(!times || (times.notAfter > 0n && times.notBefore <= times.notAfter && times.notAfter < 2n ** 63n), "the times are out of order or range");
  const feeds = legs.flatMap(({ call, feeds = [] }, i) => feeds.map(({ offset, from }, j) =>
    from.leg < i && from.value < 16 && offset <= call.length && offset >= (feeds[j - 1]?.offset ?? 0)));
  wellFormed(feeds.length <= maxFeeds && feeds.every(Boolean), `there are at most ${maxFeeds} feeds, each of one of an earlier leg's 16 values`);
  if (legs.some((leg) => !leg.application)) {
    wellFormed(legs.every((leg) => !leg.application) && !growth && feeds.length === 0, "node legs mix with no other legs, growth or feeds");
  }
}

export function encodeBody(body: Body): Uint8Array {
  check(body);
  const { legs, parties, reference, times, growth } = body;
  const w = new Writer().raw(tag("T")).raw(body.sender.bytes).u64(body.salt).u64(body.expiry).raw(body.genesis);
  w.list(legs, (leg) => (leg.application ? w.name(leg.application) : w.u8(0)).bytes(leg.call)).bytes(body.memo);
  if (parties.length > 0) {
    w.u8(1).list(parties, (party) => w.raw(party.account.bytes).raw(party.policy.encode()));
    for (const leg of legs) w.u8(parties.findIndex((party) => leg.party?.account.equals(party.account)));
  }
  if (reference !== undefined) w.u8(2).uint(reference);
  if (times) w.u8(3).uint(times.notBefore).uint(times.notAfter);
  if (growth !== undefined) w.u8(4).uint(growth);
  const feeds = legs.flatMap((leg, i) => (leg.feeds ?? []).map((feed) => ({ i, ...feed })));
  if (feeds.length > 0) w.u8(5).list(feeds, ({ i, offset, from }) => w.u8(i).uint(offset).u8(from.leg).u8(from.value));
  if (body.once) w.u8(6).bytes(body.once.key).uint(body.once.keepMinutes);
  if (body.keys?.length) w.u8(7).list(body.keys, (key) => w.raw(key.encoded));
  return w.done();
}

export function readBody(r: Reader): Body {
  const address = () => new Address(r.raw(32));
  r.expect("T");
  const body: Body = {
    sender: address(), salt: r.u64(), expiry: r.u64(), genesis: r.raw(32),
    legs: r.list(() => ({ application: r.text(), call: r.bytes(), feeds: [] }), maxLegs), memo: r.bytes(), parties: [],
  };
  const takes = (section: number) => r.left !== 64 && r.takes(section); // the last 64 bytes are the signature
  if (takes(1)) {
    body.parties = r.list(() => ({ account: address(), policy: new Policy(r.u8(), r.list(address, maxSeals), { asItIs: true }) }), maxLegs);
    for (const leg of body.legs) leg.party = body.parties[r.u8()];
  }
  if (takes(2)) body.reference = r.uint();
  if (takes(3)) body.times = { notBefore: r.uint(), notAfter: r.uint() };
  if (takes(4)) body.growth = r.uint();
  if (takes(5)) r.list(() => body.legs.at(r.u8())?.feeds?.push({ offset: r.number(), from: new Feed(r.u8(), r.u8()) }), maxFeeds);
  if (takes(6)) body.once = { key: r.bytes(), keepMinutes: r.number() };
  if (takes(7)) body.keys = r.list(() => PublicKey.read(r), 1 + maxSeals);
  wellFormed(compare(encodeBody(body), r.since(0)) === 0, "a transaction is not in its one encoding");
  return body;
}

const idOf = (body: Body, signed: Uint8Array) => hex(new Writer().u64(body.expiry).raw(hash(signed).subarray(0, 24)).done());

/** The last height that can order the transaction with this ID. */
export const expiryOf = (id: string): number => Number(`0x${id.slice(0, 16)}`);

/** A body without what its sender chooses, which is what parties seal if it has times. */
export const unsent = (body: Body): Body => ({ ...body, sender: new Address(zeros), salt: 0n, expiry: 0n, keys: undefined });

/** The message that a key signs for a party. */
export const sealed = (body: Body, account: Address): Uint8Array =>
  new Writer().raw(tag("P")).raw(account.bytes).raw(hash(encodeBody(body.times ? unsent(body) : body))).done();

/** Joins a body, whose encoding is `signed`, to its signatures. */
export function assemble(body: Body, signed: Uint8Array, seals: Seal[], path: Path, signature: Uint8Array): SignedTransaction {
  const policies = body.parties.flatMap(({ policy }) => Array<Policy>(policy.threshold).fill(policy));
  const signings = [{ name: body.sender, signature }, ...seals.map((seal, i) => ({ name: policies[i].keys[seal.key], signature: seal.signature }))];
  const asserted = signings.filter(({ name }) => keyNamed(body, name)?.asserts);
  wellFormed(signings.every((s) => s.signature.length >= 64 && s.signature.length <= 64 + (asserted.includes(s) ? maxAssertionBytes : 0)), `a signature has 64 bytes, and a passkey's up to ${maxAssertionBytes} more`);
  const w = new Writer().raw(signed);
  if (seals.length > 0) w.u8(0x80);
  for (const seal of seals) writePath(w.u8(seal.key), seal.path).raw(seal.signature.subarray(0, 64));
  if (path.length > 0) writePath(w.u8(0x81), path);
  if (asserted.length > 0) w.u8(0x82);
  for (const s of asserted) w.bytes(s.signature.subarray(64));
  const bytes = w.raw(signature.subarray(0, 64)).done();
  wellFormed(bytes.length <= maxBytes, `a transaction has at most ${maxBytes} bytes, and this has ${bytes.length}`);
  return { id: idOf(body, signed), body, bytes };
}

/** That a key has signed a message, or a root that the path leads to from there. */
export interface Signing {
  key: Address;
  /** The party that it seals for. The sender's own has none. */
  party?: Party;
  /** What `key` names, unless that is of Ed25519. */
  publicKey?: PublicKey;
  path: Path;
  signature: Uint8Array;
}

/** Decodes a transaction. It checks no signature, since neither an ID nor a receipt covers those. */
export const decodeTransaction = (bytes: Uint8Array): SignedTransaction => decodeSignings(bytes).transaction;

export function decodeSignings(bytes: Uint8Array): { transaction: SignedTransaction; signings: Signing[] } {
  wellFormed(bytes.length <= maxBytes, `a transaction has at most ${maxBytes} bytes`);
  return decode(bytes, (r) => {
    const body = readBody(r);
    const [id, signings] = [idOf(body, r.since(0)), [] as Signing[]];
    wellFormed(body.parties.length === 0 || r.takes(0x80), "a transaction has parties and no seals");
    for (const party of body.parties) {
      for (let i = 0, last = -1; i < party.policy.threshold; i++) {
        const { key, ...seal }: Seal = { key: r.u8(), path: readPath(r, maxPath), signature: r.raw(64) };
        wellFormed(key > last && key < party.policy.keys.length, "seals are out of order");
        last = key;
        signings.push({ ...seal, key: party.policy.keys[key], party });
      }
    }
    const path = r.left !== 64 && r.takes(0x81) ? readPath(r, maxPath) : undefined;
    const own: Signing = { key: body.sender, path: path ?? [], signature: bytes.subarray(-64) };
    const asserted = [own, ...signings].filter((s) => (s.publicKey = keyNamed(body, s.key))?.asserts);
    wellFormed(asserted.length === 0 || r.takes(0x82), "a passkey signs, and has no assertion");
    for (const s of asserted) s.signature = concat(s.signature, r.bytes());
    wellFormed(r.left === 64 && path?.length !== 0 && asserted.every((s) => s.signature.length <= 64 + maxAssertionBytes), "a transaction does not end in a signature");
    r.raw(64);
    signings.push(own);
    return { transaction: { id, body, bytes }, signings };
  });
}

export const memoBytes = (memo: string | Uint8Array = ""): Uint8Array => (typeof memo === "string" ? utf8(memo) : memo);
