// Encodings, signing and proofs: docs/reference/encoding.md and charter.md, plus CometBFT's and ICS-23's public formats.
import * as crypto from "node:crypto";

const bin = (x) => (typeof x === "number" ? Buffer.of(x) : typeof x === "string" ? Buffer.from(x) : x);
export const cat = (...parts) => Buffer.concat(parts.map(bin));
export const H = (...parts) => crypto.createHash("sha256").update(cat(...parts)).digest();
export const hex = (b) => b.toString("hex");
export const unhex = (s) => Buffer.from(s, "hex");
export const b64 = (s) => Buffer.from(s ?? "", "base64");
export const ZERO = Buffer.alloc(32);
const NONE = Buffer.alloc(0);
export const need = (ok, why) => { if (!ok) throw new Error(why); };

export function uint(n) {
  const out = [];
  for (n = BigInt(n); n > 127n; n >>= 7n) out.push(Number(n & 127n) | 128);
  return Buffer.of(...out, Number(n));
}
export const u64be = (n) => unhex(BigInt(n).toString(16).padStart(16, "0"));
const bytes = (b) => cat(uint(bin(b).length), b);

export class Reader {
  constructor(b) { this.b = b; this.i = 0; }
  get more() { return this.i < this.b.length; }
  take(n) { need(this.i + n <= this.b.length, "truncated"); return this.b.subarray(this.i, (this.i += n)); }
  u8() { return this.take(1)[0]; }
  big() { for (let n = 0n, s = 0n; ; s += 7n) { const c = this.u8(); n |= BigInt(c & 127) << s; if (c < 128) return n; } }
  uint() { return Number(this.big()); }
  bytes() { return this.take(this.uint()); }
  text() { return this.bytes().toString(); }
  hash() { return hex(this.take(32)); }
  list(f) { return Array.from({ length: this.uint() }, f); }
  tag(c) { need(this.u8() === c.charCodeAt(0), `expected tag ${c}`); return this; }
  end(x) { need(!this.more, "trailing bytes"); return x; }
}

// A value is a bigint or number, "@hex" for an address, "0xhex" for bytes, or any other text.
const value = (v) => typeof v !== "string" ? cat(1, uint(v)) : v[0] === "@" ? cat(3, unhex(v.slice(1)))
  : v.startsWith("0x") ? cat(4, bytes(unhex(v.slice(2)))) : cat(2, bytes(v));
export const values = (vs) => cat(...vs.map(value));
export const call = ([method, ...args]) => cat(bytes(method), values(args));
export function readValues(r) {
  const out = [];
  while (r.more) out.push([null, () => r.big(), () => r.text(), () => "@" + r.hash(), () => "0x" + hex(r.bytes())][r.u8()]());
  return out;
}
export const readCall = (b) => { const r = new Reader(b); return [r.text(), ...readValues(r)]; };

export function account(seed) {
  const key = crypto.createPrivateKey({ key: cat(unhex("302e020100300506032b657004220420"), seed), format: "der", type: "pkcs8" });
  const pub = crypto.createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32);
  return { key, pub, address: "@" + hex(pub) };
}
const publicKeys = new Map();
export function signedBy(pub, message, signature) {
  if (!publicKeys.has(pub)) publicKeys.set(pub, crypto.createPublicKey({ key: unhex("302a300506032b6570032100" + pub), format: "der", type: "spki" }));
  return crypto.verify(null, message, publicKeys.get(pub), signature);
}
export function genesisHash(g) { // of a genesis as `testnet` writes it: whole milliseconds, amounts under 2^53, and no `config`
  const list = (xs = [], f) => cat(uint(xs.length), ...xs.map(f)), ms = Date.parse(g.time), [, n, unit] = g.block_interval.match(/^(\d+)(ms|s)$/);
  const inner = H("G", bytes(g.network), uint(Math.floor(ms / 1000)), uint((ms % 1000) * 1e6), uint(n * (unit === "s" ? 1e9 : 1e6)), uint(g.window), +!!g.quarantine,
    list(g.validators, (v) => cat(bytes(v.name), uint(v.power), unhex(v.consensus_key), unhex(v.node_key))),
    list(g.applications, (a) => cat(bytes(a.name), +!!a.singles_only, list(a.issues, bytes),
      list(Object.keys(a.holdings ?? {}).sort(), (x) => cat(bytes(x), uint(a.holdings[x]))), bytes(a.config ?? ""))),
    uint(g.accounts.count), unhex(g.accounts.hash),
    ...(g.founders?.length ? [list(g.applications, (a) => uint(a.max_growth ?? 0)), uint(g.founders.length), unhex(g.founders.join(""))] : []),
    ...(g.prices ? ["byte", "leg", "growth", "row", "public_rate", "founder_rows", "founder_rate", "founder_credit"].map((name) => uint(g.prices[name])) : []));
  return hex(g.format ? H("G", 0, uint(g.format), inner, list(g.validators, (v) => (v.operator ? unhex(v.operator) : ZERO))) : inner);
}
// With `party`, all legs act for that account, whose policy is the one `key`. `once` is an idempotency key, and needs `times`.
export function sign(from, genesisHash, expiry, legs, memo = "", { party, key = party, reference, times, once } = {}) {
  const signed = cat("T", from.pub, crypto.randomBytes(8), u64be(expiry), unhex(genesisHash), uint(legs.length),
    ...legs.map(([app, ...c]) => cat(bytes(app), bytes(call(c)))), bytes(memo), party ? cat(1, 1, party.pub, 1, 1, key.pub, Buffer.alloc(legs.length)) : NONE, reference ? cat(2, uint(reference)) : NONE,
    times ? cat(3, ...times.map(uint)) : NONE, once ? cat(6, bytes(once), 0) : NONE);
  return cat(signed, party ? cat(0x80, 0, 0, crypto.sign(null, cat("P", party.pub, H(signed)), key.key)) : NONE, crypto.sign(null, signed, from.key));
}
export function readTransaction(b) {
  const r = new Reader(b).tag("T"), sender = r.hash();
  r.take(8);
  const expiry = r.take(8), genesis = r.hash(), legs = r.list(() => [r.text(), r.bytes()]);
  const memo = r.bytes(), section = (tag, read) => (b.length - r.i > 64 && b[r.i] === tag ? (r.u8(), read()) : undefined); // only those that `sign` writes
  const parties = section(1, () => r.list(() => ({ account: r.hash(), lock: r.tag("\x01").tag("\x01").hash() }))), actors = parties && legs.map(() => parties[r.u8()].account);
  const reference = section(2, () => r.uint()), times = section(3, () => [r.uint(), r.uint()]), once = section(6, () => ({ key: r.text(), keep: r.uint() })), signed = b.subarray(0, r.i);
  section(0x80, () => r.take(66 * parties.length));
  const signature = r.take(64);
  return r.end({ id: hex(expiry) + hex(H(signed)).slice(0, 48), sender, genesis, legs, memo, parties, actors, reference, times, once, signed, signature });
}
export const expiryOf = (id) => parseInt(id.slice(0, 16), 16);
export const lapse = (genesisHash, ids) => cat("L", unhex(genesisHash), uint(ids.length), ...ids.map((id) => bytes(unhex(id))));

export function fold(hashes) {
  while (hashes.length > 1) hashes = hashes.flatMap((h, i, a) => (i % 2 ? [] : [a[i + 1] ? H(1, h, a[i + 1]) : h]));
  return hashes[0] ?? ZERO;
}
const readPath = (r) => r.list(() => [r.u8(), r.take(32)]), climb = (leaf, path) => path.reduce((h, [left, s]) => (left ? H(1, s, h) : H(1, h, s)), leaf);
export const STATUS = ["STATUS_APPLIED", "STATUS_REJECTED", "STATUS_REFUSED", "STATUS_EXPIRED"];
function readOutcome(r) {
  const status = r.u8();
  return status ? { status: STATUS[status], leg: r.u8(), code: r.text(), reason: r.text() } : { status: STATUS[0] };
}
function readResult(r) {
  const from = r.i;
  return { id: r.hash(), outcome: readOutcome(r), raw: r.b.subarray(from, r.i) };
}
// Outputs are compared as their encoding in hexadecimal, which is "" if there are none.
export const output = (returned, events) => cat(...[returned.map((v) => values([v])), events.map(call)].map((xs) => cat(uint(xs.length), ...xs.map(bytes))));
export const outputs = (legs) => (legs.some((o) => o.length > 2) ? hex(cat(uint(legs.length), ...legs)) : "");
function readOutputs(r) {
  const from = r.i;
  r.list(() => [r.list(() => r.bytes()), r.list(() => r.bytes())]);
  return hex(r.b.subarray(from, r.i));
}
export const outputsHash = (encoded) => (encoded ? hex(H("O", unhex(encoded))) : "");
export function leaf(ordered, index, result) {
  const bare = H(0, uint(ordered), uint(index), result.raw);
  const whole = result.outputs ? H(1, H(1, bare, ZERO), unhex(outputsHash(result.outputs))) : bare;
  return result.marks ? H(1, whole, ZERO.subarray(9), unhex(result.marks)) : whole;
}
export function readResults(b) {
  const r = new Reader(b), segments = r.list(() => ({ ordered: r.uint(), results: r.list(() => readResult(r)) }));
  if (r.more) r.list(() => (segments[r.uint()].results[r.uint()].outputs = readOutputs(r)));
  if (r.more) r.list(() => (segments[r.uint()].results[r.uint()].marks = hex(r.take(9))));
  return r.end(segments);
}
export function readReceipt(b) {
  const r = new Reader(b), x = { ...readResult(r), height: r.uint(), part: r.u8(), ordered: r.uint(), index: r.uint() };
  const path = readPath(r);
  return r.end({ ...x, outputsHash: path[0]?.[1].equals(ZERO) ? hex(path[1][1]) : "", root: hex(climb(leaf(x.ordered, x.index, x), path)) });
}
export function readTranscript(b) {
  if (!b.length) return [];
  const r = new Reader(b).tag("S"), purse = () => ({ coins: r.list(() => [r.text(), r.big()]), obligations: r.list(() => [r.text(), r.bytes()]) });
  const entries = r.list(() => ({ ordered: r.uint(), index: r.uint(), purses: r.list(purse), outcome: readOutcome(r) }));
  if (r.more) r.list(() => (entries[r.uint()].outputs = readOutputs(r)));
  return r.end(entries);
}
// The transactions of a height's cut, once its batches have been found to be the runs that the manifest names.
export function readCut(batches, manifest) {
  const all = batches.map((b) => { const r = new Reader(b).tag("B"); return r.end({ digest: hex(H(b)), lane: r.uint(), seq: r.uint(), prev: r.hash(), transactions: r.list(() => r.bytes()) }); });
  let at = 0;
  for (const [lane, tip, count] of manifest.cut) {
    const run = all.slice(at, (at += count));
    need(run.length === count && run.every((b, i) => b.lane === lane && b.digest === (run[i + 1]?.prev ?? tip)), "the batches are not the manifest's cut");
  }
  need(at === all.length, "more batches than the cut has");
  return all.flatMap((b) => b.transactions);
}
export const nodeRoot = (headHash, charterHash) => hex(H("N", unhex(headHash), unhex(charterHash)));
export function checkPart(proof, name, root) { // Returns the value of that part of the head.
  const r = new Reader(proof), said = r.text(), value = r.bytes(), head = climb(H(0, proof.subarray(0, r.i)), readPath(r));
  need(said === name && nodeRoot(hex(head), r.end(r.hash())) === root, `the part "${name}" does not lead to the node's root`);
  return value;
}
export function readRow(b) { // as far as its references
  const r = new Reader(b);
  return { slot: r.uint(), account: r.hash(), lock: r.hash(), credit: r.uint(), rate: r.uint(), quota: r.uint(), asOf: r.uint() };
}
export function checkRow(proof, account, root) { // Returns the account's row, if it has one.
  const r = new Reader(proof), rows = checkPart(r.bytes(), "rows", root), siblings = r.list(() => r.take(32)), marks = r.list(() => r.take(40)), place = H(unhex(account)), shown = [];
  while (r.more) shown.push(r.bytes());
  const tree = siblings.reduceRight((h, s, i) => ((place[i >> 3] >> (7 - (i & 7))) & 1 ? H(1, s, h) : H(1, h, s)), marks.length ? H("Q", ...marks) : ZERO);
  need(tree.equals(rows.subarray(0, 32)), "a page does not lead to the root of the rows");
  need(`${marks.filter((m) => m.subarray(0, 8).equals(place.subarray(0, 8))).map((m) => hex(m.subarray(8)))}` === `${shown.map((row) => hex(H(row)))}`, "the rows are not those of the marks");
  return shown.map(readRow).find((row) => row.account === account);
}
export const heightLeaf = ({ height, headerTime, hash }) => H("Y", uint(height), uint(headerTime), hash);
export function readHeights(b) {
  const r = new Reader(b), first = r.uint(), count = r.uint(), peaks = [];
  while (r.more) peaks.push(r.take(32));
  return { first, count, root: hex(peaks.reduceRight((right, left) => H(1, left, right))) };
}
export function readHeightProof(b) {
  const r = new Reader(b), leaf = heightLeaf({ height: r.uint(), headerTime: r.uint(), hash: r.take(32) });
  return { leaf, root: hex(climb(leaf, readPath(r))), part: r.bytes(), anchor: b.subarray(r.i) };
}
export const attestation = (genesisHash, ofRow, root, facts) => cat("W", unhex(genesisHash), ofRow, unhex(root), uint(facts.length), ...facts.map(([key, val]) => cat(H(key), val.length ? H(val) : ZERO)));
export function readLink(b) { // as far as the applications' rules
  const r = new Reader(b), certificate = r.bytes(), head = r.hash(), hash = hex(H(b.subarray(r.i))), previous = r.tag("A").hash(), start = r.uint();
  r.uint(); r.hash(); r.uint(); r.u8();
  const validators = r.list(() => { const v = { name: r.text(), power: r.uint(), consensus_key: r.hash(), node_key: r.hash(), operator: r.hash() }; r.uint(); r.bytes(); r.bytes(); return v; });
  const rules = Object.fromEntries(r.list(() => {
    const name = r.text();
    r.u8(); r.list(() => r.text()); r.list(() => [r.text(), r.big()]); r.bytes();
    const version = r.uint();
    r.hash(); r.u8();
    for (let i = 0; i < 6; i++) r.big();
    return [name, version];
  }));
  return { certificate: certificate.toString("base64"), head, hash, previous, start, validators, rules };
}
export const rosterText = (validators) => validators.map((v) => `${v.name} ${v.power} ${v.consensus_key} ${v.node_key}`).join();
function readManifest(b) {
  const r = new Reader(b).tag("M"), height = r.uint(), time = r.uint();
  const cut = r.list(() => [r.uint(), r.hash(), r.uint()]), transcript = r.hash();
  r.list(() => [r.uint(), r.uint()]);
  need(r.uint() < 2, "`full` is neither 0 nor 1");
  r.take(80); // the draw's proof, which only validators check
  const seeds = Array.from({ length: 7 }, () => r.hash());
  const parts = r.list(() => ({ segments: r.uint(), legs: r.uint(), root: r.hash(), results: r.hash() }));
  parts.push({ root: r.hash(), results: r.hash() });
  const combined = r.hash();
  need(combined === hex(fold(parts.map((p) => H(0, unhex(p.root), unhex(p.results))))), "the combined root is not the fold of the parts");
  return r.end({ height, time, cut, transcript, seeds, parts, combined });
}

const termOf = (seed) => (/^.{40}0{12}/.test(seed) ? { line: seed.slice(0, 40).padEnd(64, "0"), deputy: parseInt(seed.slice(52, 56), 16), place: parseInt(seed.slice(56), 16), drawn: true } : { line: seed, deputy: 0, place: 0 });
export function firstProposer({ validators }, manifestBelow) { // of round 0
  const { line, deputy, place } = termOf(manifestBelow.seeds[0]), left = [...validators];
  for (let i = 0; ; i++) {
    let at = (H(unhex(line), uint(i)).readBigUInt64BE() * BigInt(left.reduce((n, v) => n + v.power, 0))) >> 64n;
    const second = i === 1 ? left.indexOf(validators[deputy - 1]) : -1, [drawn] = left.splice(second >= 0 ? second : left.findIndex((v) => (at -= BigInt(v.power)) < 0n), 1);
    if (i === place % validators.length) return drawn.name;
  }
}
export const firstSeeds = (genesisHash) => Array.from({ length: 7 }, (_, i) => hex(H("draw", unhex(genesisHash), uint(i + 1))));
const TERM = 8; // heights, at the block interval that `testnet` chooses
// Whether a manifest's seeds are those below it, moved on by one. Only the builder's line may change its place, a new line begins only with a term,
// and a line gets one deputy for good, when it comes third.
export function seedsFollow(below, { height, seeds }, { validators }) {
  const [builder, ...before] = [...below, below[6]].map(termOf), now = seeds.map(termOf), fresh = (height + 7) % TERM === 0 || !before[6].drawn;
  const mine = (i) => i > 0 && before[i].line === builder.line && !(i === 6 && fresh), place = Math.max(builder.place, ...now.filter((s, i) => mine(i) && s.place > before[i].place).map((s) => s.place));
  const deputy = (i) => (before[2].drawn && !before[2].deputy && before[i].line === before[2].line ? now[2].deputy : before[i].deputy);
  if (now[2].drawn && !validators[now[2].deputy - 1]) return false;
  return now.every((s, i) => (i === 6 && fresh ? s.drawn && !s.place && !s.deputy && s.line !== before[6].line : s.line === before[i].line && s.deputy === deputy(i) && s.place === (mine(i) ? Math.max(place, before[i].place) : before[i].place)));
}

// Protobuf, as far as needed: field number -> all its values.
export function proto(b = NONE) {
  const r = new Reader(b), fields = {};
  while (r.more) { const t = r.uint(); (fields[t >> 3] ??= []).push(t & 7 ? r.bytes() : r.big()); }
  return fields;
}
export const field = (n, b) => cat(n * 8 + 2, bytes(b));
export const fixed = (n, v) => (v ? cat(n * 8 + 1, u64be(v).reverse()) : NONE);
function rfc6962(items) {
  if (items.length === 1) return H(0, items[0]);
  const k = 2 ** Math.ceil(Math.log2(items.length) - 1);
  return H(1, rfc6962(items.slice(0, k)), rfc6962(items.slice(k)));
}

// Checks a certificate against the validators of its height. Returns its manifest, block hash, and who signed when.
const goodVotes = new Set();
export function readCertificate(b, validatorsAt, genesisHash) {
  const r = new Reader(b).tag("C"), signedHeader = proto(r.bytes()), raw = r.end(r.bytes()), manifest = readManifest(raw);
  const h = proto(signedHeader[1][0]), commit = proto(signedHeader[2][0]), chain = genesisHash.slice(0, 50), blockId = commit[3][0];
  const wrapped = (n) => (h[n]?.[0].length ? field(1, h[n][0]) : NONE);
  const block = rfc6962([h[1][0], wrapped(2), cat(8, uint(h[3][0])), h[4][0], h[5][0], ...[6, 7, 8, 9, 10, 11, 12, 13, 14].map(wrapped)]);
  need(h[2][0].toString() === chain, "another chain");
  need(Number(h[3][0]) === manifest.height && Number(commit[1][0]) === manifest.height, "heights differ");
  need(h[7][0].equals(rfc6962([H(raw)])), "the header does not name the manifest");
  need(proto(blockId)[1][0].equals(block), "the commit is for another header");
  const signers = new Map(), address = (v) => H(unhex(v.consensus_key)).subarray(0, 20), ms = (t) => Number(t[1][0]) * 1000 + Math.floor(Number(t[2]?.[0] ?? 0) / 1e6);
  const roster = validatorsAt(manifest.height).toSorted((a, b) => b.power - a.power || address(a).compare(address(b)));
  need(commit[4].length === roster.length, "not one entry for each validator");
  for (const [i, s] of commit[4].map(proto).entries()) {
    if (s[1][0] !== 2n) continue;
    const v = roster[i];
    need(address(v).equals(s[2][0]), "a stranger's precommit, or one out of order");
    const vote = bytes(cat(8, 2, fixed(2, commit[1][0]), fixed(3, commit[2]?.[0]), field(4, blockId), field(5, s[3][0]), field(6, chain)));
    const memo = H(v.consensus_key, vote, s[4][0]).toString("latin1");
    need(goodVotes.has(memo) || signedBy(v.consensus_key, vote, s[4][0]), "a bad precommit");
    goodVotes.add(memo);
    signers.set(v, ms(proto(s[3][0])));
  }
  const power = (vs) => [...vs].reduce((n, v) => n + v.power, 0);
  need(3 * power(signers.keys()) > 2 * power(roster), "precommits of no more than two thirds");
  return { ...manifest, hash: H(raw), block: hex(block), parent: hex(proto(h[5][0])[1]?.[0] ?? NONE), headerTime: ms(proto(h[4][0])), signers };
}

// The trie of "State proofs". Its `chunks` are zero "in a small subtree", and no document says how small: these states have been small enough.
export const trieLeaf = (key, val) => H(0, H(key), H(val));
export const triePrefix = (bit) => cat(1, bit, Buffer.alloc(8));
function existence(b, root) {
  const p = proto(b), key = p[1][0], val = p[2][0];
  let hash = trieLeaf(key, val), sides = ""; // from the root down
  for (const op of (p[4] ?? []).map(proto)) {
    const prefix = op[2][0], suffix = op[3]?.[0] ?? NONE;
    need(prefix[0] === 1 && prefix.length + suffix.length === 42 && suffix.length % 32 === 0, "an inner node of unknown shape");
    hash = H(prefix, hash, suffix);
    sides = (suffix.length ? "L" : "R") + sides;
  }
  need(hex(hash) === root, "the proof leads to another root");
  return { key, val, sides };
}
export function checkRead(key, val, proof, root) {
  const p = proto(proof);
  if (val.length) { const e = existence(p[1][0], root); return need(e.key.equals(key) && e.val.equals(val), "the proof is of another key or value"); }
  need(p[2], "no proof of absence");
  const n = proto(p[2][0]), left = n[2] && existence(n[2][0], root), right = n[3] && existence(n[3][0], root);
  need((left || right) && (!left || H(left.key).compare(H(key)) < 0) && (!right || H(key).compare(H(right.key)) < 0), "the key is not between its neighbours");
  need(left && right ? /^([LR]*)LR* \1RL*$/.test(`${left.sides} ${right.sides}`) : left ? /^R*$/.test(left.sides) : /^L*$/.test(right.sides), "the neighbours are not adjacent");
}
