// The golden vectors that the Go packages format and genesis pass too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Forged, Malformed, UpgradeNeeded } from "../src/errors.js";
import { concat, decode, empty, hex, unhex, zeros } from "../src/format/bytes.js";
import { checkUnderstood, decodeCharter, parseGenesis } from "../src/format/genesis.js";
import { provenHeadPart } from "../src/format/head.js";
import { readPath } from "../src/format/merkle.js";
import { decodeManifest, decodeOutputs, decodeReceipt, encodeLapse, hasOutputs, nodePart, resultsRoot } from "../src/format/results.js";
import { type Body, decodeTransaction, expiryOf, Feed, keyLifeOf, leg, Policy, sealed } from "../src/format/transaction.js";
import { Address, encodeCall, parseCall, showCall } from "../src/format/values.js";
import { basisOf, persistenceOf } from "../src/net/belief.js";
import * as web from "../src/platform/web.js";
import { application } from "../src/schema.js";
import { actingFor, draft, Key, Proposal, signTogether, type Terms } from "../src/signing.js";
import type { Certificate } from "../src/verify/certificate.js";
import { belongs, type Entry } from "../src/verify/history.js";
import { decodeTranscript, readPurse } from "../src/verify/megablock.js";
import { rootOfResults } from "../src/verify/results.js";
import { type Receipt, verifyReceipt } from "../src/verify/verifier.js";

const file = (path: string) => readFileSync(new URL(`../../../../${path}`, import.meta.url), "utf8").trim();
const vectors = Object.fromEntries(file("format/testdata/vectors.txt").split("\n").map((line) => line.split(" ") as [string, string]));
const bytesOf = (name: string) => unhex(vectors[name]);
const starting = (byte: number) => concat(Uint8Array.of(byte), zeros.subarray(1));
const [sender, ...others] = [1, 2, 3, 4, 5].map((byte) => new Key(new Uint8Array(32).fill(byte)));
const [genesis, payee] = [starting(6), new Address(starting(2))];
const transfer = leg("ledger", "transfer", payee, "USD", 300n, Uint8Array.of(0xff));
const raw = (application: string, ...call: number[]) => ({ application, call: Uint8Array.from(call) });

test("plain transactions and node legs", async () => {
  assert.equal(hex(transfer.call), vectors.call);
  const cases: [string, Terms, bigint, bigint][] = [
    ["single", { legs: [transfer] }, 60n, 7n],
    ["bundle", { legs: [raw("lending", 1), raw("exchange", 2)], memo: "memo" }, 300n, 8n],
    ["node", { legs: [leg("", "open", payee)] }, 60n, 0n],
  ];
  for (const [name, terms, expiry, salt] of cases) {
    for (const key of [sender, { address: sender.address, ...web.signingKey(bytesOf("seed")) }]) {
      const [signed] = await signTogether(key, [await draft({ key, ...terms }, genesis, expiry, salt)]);
      assert.equal(hex(signed.bytes), vectors[name]);
      assert.equal(decodeTransaction(signed.bytes).id, vectors[`${name}.id`] ?? signed.id);
    }
  }
});

test("an idempotency key", async () => {
  const once = { key: "invoice 7", deadline: new Date(1_800_000_090_000), keepMinutes: 5 };
  const [signed] = await signTogether(sender, [await draft({ key: sender, legs: [transfer], once }, genesis, 60n, 0n, 1_800_000_000_000)]);
  assert.equal(hex(signed.bytes), vectors.keyed);
  assert.equal(keyLifeOf(decodeTransaction(signed.bytes).body), 17n);
  for (const wrong of [{ key: "" }, { key: "k".repeat(65) }, { deadline: new Date(NaN) }, { keepMinutes: 10_080 }]) {
    await assert.rejects(draft({ key: sender, legs: [transfer], once: { ...once, ...wrong } }, genesis, 60n, 0n, 1_800_000_000_000), Malformed);
  }
});

test("parties, a reference, times, growth and a feed", async () => {
  const bank = new Policy(2, others.slice(0, 3).map((key) => key.address));
  assert.deepEqual([hex(bank.encode()), bank.lock.hex], [vectors.policy, vectors["policy.lock"]]);
  const fed = { ...raw("ledger", 2, 3), feeds: [{ offset: 1, from: new Feed(0, 2) }] };
  const { body, id } = decodeTransaction(bytesOf("sections"));
  const made = Proposal.create({ hash: genesis }, {
    legs: [actingFor(bank)(raw("bonds", 1)), actingFor(others[3].address)(fed)], reference: 77n, growth: 200n,
    notBefore: new Date(Number(body.times?.notBefore)), notAfter: new Date(Number(body.times?.notAfter)),
  });
  assert.deepEqual([id, hex(sealed(made.body, bank.lock))], [vectors["sections.id"], vectors["sections.sealed"]]);
  await assert.rejects(draft({ key: sender, proposal: made }, genesis, 300n), /has 0 of the 2 seals/);
  const proposal = Proposal.parse(JSON.stringify(await made.sign(others[0])));
  const [signed] = await signTogether(sender, [await draft({ key: sender, proposal, cosigners: others }, genesis, 300n, 9n)]);
  assert.equal(hex(signed.bytes), vectors.sections);
  assert.throws(() => Proposal.parse(JSON.stringify(proposal).replace(others[0].address.hex, others[1].address.hex)), /is not for this proposal/);
});

test("a shared signature", async () => {
  const drafts = await Promise.all([0n, 1n, 2n].map((salt) => draft({ key: sender, legs: [transfer] }, genesis, 60n, salt)));
  const { bytes } = (await signTogether(sender, drafts))[1];
  assert.equal(hex(bytes), vectors.path);
  assert.equal(decode(bytes.subarray(drafts[1].signed.length + 1, -64), (r) => readPath(r, 10)).length, 2);
});

test("manifests, receipts, outputs and lapses", () => {
  const manifest = decodeManifest(bytesOf("manifest"));
  assert.deepEqual([manifest.height, hex(manifest.combined)], [5, vectors["manifest.root"]]);
  const receipt = decodeReceipt(bytesOf("receipt"));
  assert.deepEqual([receipt.id, hasOutputs(receipt), resultsRoot(receipt)], [vectors["single.id"], false, manifest.applications[0].results]);
  const withOutputs = decodeReceipt(bytesOf("outputs.receipt"));
  assert.deepEqual([hasOutputs(withOutputs), hex(resultsRoot(withOutputs))], [true, vectors["outputs.results.root"]]);
  assert.deepEqual(decodeOutputs(bytesOf("outputs")).map((o) => [o.values.map(hex), o.events.map(showCall)]), [[[], []], [["0162"], ["filled 7 USD"]]]);
  assert.equal(hex(encodeLapse(genesis, [vectors["single.id"], vectors["bundle.id"]])), vectors.lapse);
});

test("retired keys cannot forge the receipt of a later transaction", () => {
  const [claim, certificate] = [decodeReceipt(bytesOf("receipt")), decodeManifest(bytesOf("manifest")) as Certificate];
  const ahead = expiryOf(claim.id) - claim.height;
  assert.equal(verifyReceipt(claim, empty, claim.id, certificate, ahead + 1).id, claim.id);
  assert.throws(() => verifyReceipt(claim, empty, claim.id, certificate, ahead), Forged);
});

test("what belongs in a history", () => {
  const entry = (body: Partial<Body>, receipt: Partial<Receipt>): Entry =>
    ({ transaction: { ...decodeTransaction(bytesOf("single")).body, ...body }, receipt: { part: nodePart, outputs: [], ...receipt } as Receipt });
  const usedBy = (code: string) => belongs({ account: sender.address, reference: 7n }, entry({ reference: 7n }, { outcome: { status: "rejected", leg: 0, code, reason: "" } }));
  assert.deepEqual(["funds", "duplicate", "unknown_application", "singles_only", "too_large"].filter(usedBy), ["funds"]);

  // The fed value completes a text, and only then does the address after it decode.
  const call = concat(encodeCall("m"), Uint8Array.of(2, 2, 3), payee.bytes);
  const legs = [raw("a", 1), { application: "b", call, feeds: [{ offset: 4, from: new Feed(0, 0) }] }];
  assert.ok(belongs({ account: payee }, entry({ legs }, { outcome: { status: "applied" }, outputs: [{ values: [Uint8Array.of(1, 65)], events: [] }] })));
});

test("results, purses and transcripts", async () => {
  assert.deepEqual(await rootOfResults(bytesOf("results"), Infinity), decodeManifest(bytesOf("manifest")).applications[0].results);
  assert.equal(hex(await rootOfResults(bytesOf("outputs.results"), Infinity)), vectors["outputs.results.root"]);
  const purse = decode(bytesOf("purse"), readPurse);
  assert.deepEqual([purse.coins, purse.obligations[0].issuer], [[{ asset: "EUR", amount: 5n }, { asset: "USD", amount: 1000n }], "lending"]);
  assert.deepEqual(decodeTranscript(bytesOf("transcript")), [[purse]]);
  assert.deepEqual(decodeTranscript(bytesOf("outputs.transcript")).map((purses) => purses.length), [1, 2, 1]);
});

test("the genesis, however it is saved, and a charter", () => {
  const [text, want] = [file("genesis/testdata/genesis.json"), file("genesis/testdata/hash.txt")];
  for (const saved of [text, `\uFEFF${text}\n`, text.replaceAll("\n", "\r\n"), text.replace("125ms", "0.125s")]) assert.equal(hex(parseGenesis(saved).hash), want);
  assert.equal(hex(parseGenesis(file("genesis/testdata/founded.json")).hash), "31c77b02ecee750d83ed256cdba8890d196781a47f691b79cac48464fb587fe4");
  assert.equal(hex(parseGenesis(file("genesis/testdata/format3.json")).hash), "d5095468b39609d3df99a61849f42f2dbe0c1a7b08f965f33c15dc77f29f73d8");
  assert.equal(hex(parseGenesis(file("genesis/testdata/priced.json")).hash), "29211a536e4bf14cfbc7cdc5270984f730920478648417d6665e07fcdd5b3ee7");
  assert.throws(() => parseGenesis(text.replace("window", "windows")), /unknown field "windows"/);
  const charter = decodeCharter(unhex(file("genesis/testdata/charter.txt")));
  assert.deepEqual([hex(charter.previous), charter.start, charter.validators[0].api, charter.applications.length], [want, 300, "https://a", 3]);
});

test("a later release's charter is followed, unless it has an odd tag", () => {
  const encoded = file("genesis/testdata/additions.txt");
  const charter = decodeCharter(unhex(encoded));
  assert.deepEqual([charter.format, hex(charter.additions.get(1000n) ?? empty)], [9, "0102"]);
  checkUnderstood(charter);
  assert.throws(() => checkUnderstood(decodeCharter(unhex(encoded.replace(/e807020102$/, "e907020102")))), UpgradeNeeded);
});

test("a part of the node's head", () => {
  assert.equal(hex(provenHeadPart(bytesOf("head.proof"), "second", bytesOf("head.root"))), "0203");
  assert.throws(() => provenHeadPart(bytesOf("head.proof"), "first", bytesOf("head.root")), Forged);
  assert.throws(() => provenHeadPart(bytesOf("head.proof"), "second", zeros), Forged);
});

test("what is cut short, drawn out or respelt does not decode", () => {
  const decoders = { single: decodeTransaction, sections: decodeTransaction, path: decodeTransaction, manifest: decodeManifest, receipt: decodeReceipt, outputs: decodeOutputs };
  for (const [name, read] of Object.entries(decoders)) {
    const bytes = bytesOf(name);
    // Any 64 bytes after the memo could be a signature, so at one length a longer form is a plain transaction.
    const plain = { path: bytesOf("single").length, sections: 165 }[name];
    const lengths = [...bytes.keys()].filter((length) => length !== plain);
    for (const length of lengths) assert.throws(() => read(bytes.subarray(0, length)), Malformed, `${name} at ${length}`);
    assert.throws(() => read(concat(bytes, Uint8Array.of(0))), Malformed);
  }
  for (const number of ["8000", "ffffffffffffffffff02"]) assert.throws(() => decode(unhex(number), (r) => r.uint()), Malformed);
});

test("addresses and calls as people type them", () => {
  const checksummed = "mb1cwt22kp56f7gh0ukayf5ehcu63nmg2uh8at0eyxgq0w4jg9murlsu3fwd7";
  const digits = "c396a55834d27c8bbf96e9134cdf1cd467b42b973f56fc90c803dd5920bbe0ff";
  for (const typed of [checksummed, ` @${checksummed.toUpperCase()}\n`, digits.toUpperCase()]) assert.equal(String(Address.parse(typed)), checksummed);
  assert.throws(() => Address.parse(checksummed.replace("cwt", "ctw")), /checksum/);
  const { name, values } = parseCall(`transfer @${checksummed} "a \\"b\\"" 7 0xff`);
  assert.equal(showCall(encodeCall(name, ...values)), `transfer @${digits} "a \\"b\\"" 7 0xff`);
  for (const amount of ["1.50", "-1", "1,000"]) assert.throws(() => parseCall(`burn USD ${amount}`), Malformed);
  assert.throws(() => encodeCall("burn", 2n ** 64n), Malformed);
});

test("a schema's lists, booleans and integers", () => {
  const fields = [{ name: "lots", type: "list", of: [{ name: "delta", type: "integer" }, { name: "open", type: "bool" }] }] as const;
  const app = application("app", { methods: [{ name: "set", arguments: fields }], events: [{ name: "set", arguments: fields }] });
  const lots = [{ delta: -3n, open: true }, { delta: 4n, open: false }];
  const { call } = app.methods.set({ lots });
  assert.equal(showCall(call), 'set 2 "-3" true 4 false');
  assert.deepEqual(app.events({ values: [empty], events: [call] }), [{ name: "set", fields: { lots } }]);
  // @ts-expect-error A number may have been rounded, so only a bigint is taken.
  assert.throws(() => app.methods.set({ lots: [{ delta: 1, open: true }] }), /"delta" is of type integer/);
});

test("whom to believe, as the Go client decides it", () => {
  const cases = readFileSync(new URL("../../../../client/testdata/belief.txt", import.meta.url), "utf8").split("\n").filter((line) => line.includes(" -> "));
  assert.ok(cases.length > 0);
  for (const [given, want] of cases.map((line) => line.split(" -> "))) {
    const words = given.split(" ");
    const [total, reach, heard, backing] = words.splice(0, 4).map(BigInt);
    const hearing = { total, reach, heard, backing, ...Object.fromEntries(words.map((fact) => [fact, true])) };
    assert.equal(`${basisOf(hearing)} ${persistenceOf(hearing)}`, want, given);
  }
});
