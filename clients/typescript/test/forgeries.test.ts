// Each lie is told twice. Told by the only node, it must fail to verify. Told by one of four, it must not change the answer.
import { create } from "@bufbuild/protobuf";
import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { ledger } from "../examples/applications.js";
import { concat, decode, empty, hash, tag, Writer, zeros } from "../src/format/bytes.js";
import { encodeLapse } from "../src/format/results.js";
import { expiryOf } from "../src/format/transaction.js";
import * as api from "../src/gen/megablock/api/v1/api_pb.js";
import type { GetLinksRequest, GetLinksResponse } from "../src/gen/megablock/api/v1/charter_pb.js";
import { ErrorCode, ErrorSchema, Retry } from "../src/gen/megablock/api/v1/error_pb.js";
import type { GetSchemaResponse } from "../src/gen/megablock/api/v1/schema_pb.js";
import { type Client, Forged, Malformed, Unsettled } from "../src/index.js";
import { Router } from "../src/net/router.js";
import { Fields } from "../src/verify/wire.js";
import { alice, connect, genesis, key, newKey, patient, pay, reach, tamper, urls } from "./network.js";

process.env.XDG_CACHE_HOME = "/dev/null"; // so that no client starts with another's links
const honest = connect();
const [address, other] = [newKey().address, newKey().address];
const payment = () => ({ key: alice, legs: [ledger.methods.withdraw({ asset: "USD", amount: 1n }), ledger.methods.deposit({ to: address, asset: "USD", portion: "all" })] });
const old = await honest.submit(payment());
const unrelated = await honest.submit({ key: alice, legs: [pay(other, 9n)] });
let sent = empty as Uint8Array;
const paid = await honest.submit(payment(), { onSigned: ({ bytes }) => (sent = bytes) });
await reach(honest, paid.height + 2);
const account = (a = address) => ledger.tables.account({ address: a });

/** Resolves with the first failure that a client holds against a node, other than an honest refusal. */
const accusers = new Map<string, (failure: unknown) => void>();
const { blame } = Router.prototype;
Router.prototype.blame = function (node, failure) {
  if (failure instanceof Forged || failure instanceof Malformed) accusers.get(node.endpoint.token ?? "")?.(failure);
  blame.call(this, node, failure);
};

type Ask = (c: Client, limits: { timeoutMs: number; signal?: AbortSignal }) => Promise<unknown>;
type Lie<Request, Reply> = { request?(m: Request): unknown; reply?(m: Reply): unknown };

function refuses<Request, Reply>(method: string, ask: Ask, truth: unknown, lies: Record<string, Lie<Request, Reply> | ((m: Reply) => unknown)>, http1 = false): void {
  describe(method, () => Object.entries(lies).forEach(([name, told]) => test(name, async () => {
    const lie = typeof told === "function" ? { reply: told } : told;
    const [token, stop] = [crypto.randomUUID(), new AbortController()];
    const caught = new Promise((accuse) => accusers.set(token, accuse));
    const alone = connect({ endpoints: [{ url: urls[0], token, http1 }], interceptors: [tamper(method, lie)] });
    await Promise.race([caught, ask(alone, { ...patient, signal: stop.signal }).then((answer) => assert.fail(`it believed ${String(answer)}`))]);
    stop.abort();
    alone.close();

    // The liar is whichever node is asked first.
    let liar: string | undefined;
    const among = connect({ endpoints: urls.map((url) => ({ url, http1 })), interceptors: [tamper(method, { ...lie, at: (url) => (liar ??= url) === url })] });
    assert.deepEqual(await ask(among, patient), truth);
    assert.ok(among.height <= (await honest.sync(patient)) + genesis.window);
    among.close();
  })));
}

const flip = (bytes: Uint8Array, at: number) => bytes.map((byte, i) => (i === (at + bytes.length) % bytes.length ? byte ^ 1 : byte));
const need = <T>(value: T | undefined): T => value ?? assert.fail("the reply lacks what the lie would change");
const message = (...fields: [number, Uint8Array | bigint][]) => fields.reduce((w, [number, value]) =>
  (typeof value === "bigint" ? w.tag(number, WireType.Varint).uint64(value) : w.tag(number, WireType.LengthDelimited).bytes(value)), new BinaryWriter()).finish();

/** A certificate with other votes. `signed` has those for the block, and the rest are absent. */
function revote(certificate: Uint8Array, change: (votes: Uint8Array[], signed: Uint8Array[]) => Uint8Array[]): Uint8Array {
  const [signedHeader, manifest] = decode(certificate, (r) => (r.u8(), [new Fields(r.bytes()), r.bytes()] as const));
  const commit = new Fields(signedHeader.bytes(2));
  const votes = change(commit.repeated(4), commit.repeated(4).filter((vote) => new Fields(vote).uint(1) === 2n));
  const forged = message([1, commit.uint(1)], [2, commit.uint(2)], [3, commit.bytes(3)], ...votes.map((vote): [number, Uint8Array] => [4, vote]));
  return new Writer().raw(tag("C")).bytes(message([1, signedHeader.bytes(1)], [2, forged])).bytes(manifest).done();
}
const noQuorum = (certificate: Uint8Array) => revote(certificate, (votes, signed) => votes.map((vote) => (signed.indexOf(vote) > 1 ? message([1, 1n]) : vote)));

const stale = { request: (m: { height: bigint; minHeight: bigint }) => ([m.height, m.minHeight] = [BigInt(old.height), 0n]) };
const asksFor = (a: typeof address) => ({ request: (m: api.QueryRequest) => (m.question = { case: "key", value: account(a).key }) });
const sides = (m: api.QueryResponse) => new Fields(new Fields(m.reads[0].proof).bytes(2));

refuses<api.QueryRequest, api.QueryResponse>("Query", async (c, limits) => (await c.read(account(), limits)).value?.USD, 2n, {
  "value": (m) => (m.value = flip(m.value, 1)),
  "proven value": (m) => (m.value = m.reads[0].value = flip(m.value, 1)),
  "absence": (m) => (m.value = m.reads[0].value = empty),
  "no proof": (m) => ([m.value, m.reads] = [empty, []]),
  "another key": asksFor(other),
  "absent key": asksFor(newKey().address),
  "itself as a neighbour": (m) => ([m.value, m.reads[0].proof] = [empty, message([2, message([2, new Fields(m.reads[0].proof).bytes(1)])])]),
  "stale": stale,
  "relabelled": { ...stale, reply: (m) => (m.height = BigInt(paid.height + 1)) },
});

// Among many absent keys, nearly all have two neighbours.
const absent = Array.from({ length: 32 }, () => account(newKey().address));
refuses<api.QueryRequest, api.QueryResponse>("Query", async (c, limits) => (await c.readAll([account(), account(other), ...absent], limits)).values.map((v) => v?.USD),
  [2n, 9n, ...absent.map(() => undefined)], {
    "one value of many": (m) => (m.reads[1].value = flip(m.reads[1].value, 1)),
    "one absence of many": (m) => (m.reads[1].value = empty),
    "order": (m) => ([m.reads[0], m.reads[1]] = [m.reads[1], m.reads[0]]),
    "none": (m) => (m.reads = []),
    "extra": (m) => m.reads.push(m.reads[0]),
    "one neighbour of two": (m) => m.reads.slice(2).forEach((read) => (read.proof = message([2, message([2, sides({ ...m, reads: [read] }).bytes(2)])]))),
    "neighbours with keys between": (m) => {
      const all = m.reads.slice(2).flatMap((read) => [2, 3].map((side) => sides({ ...m, reads: [read] }).bytes(side))).filter((side) => side.length > 0);
      all.sort((a, b) => Buffer.compare(hash(new Fields(a).bytes(1)), hash(new Fields(b).bytes(1))));
      for (const read of m.reads.slice(2)) read.proof = message([2, message([2, all[0]], [3, need(all.at(-1))])]);
    },
    "stale keys": stale,
  });

refuses<api.QueryRequest, api.QueryResponse>("Query", async (c, limits) => (await c.read(account(), { ...limits, height: old.height })).value?.USD, 1n, {
  "too new": { request: (m) => (m.height = BigInt(paid.height)) },
});

const past: Ask = async (c, limits) => (await c.roots({ ...limits, height: old.height })).combined;
const encoding = (change: (certificate: Uint8Array) => Uint8Array) => (m: api.GetRootsResponse) => (need(m.certificate).encoding = change(need(m.certificate).encoding));
refuses<api.GetRootsRequest, api.GetRootsResponse>("GetRoots", past, old.certificate.combined, {
  "root": encoding((c) => flip(c, -1)),
  "time": encoding((c) => flip(c, c.length - decode(c, (r) => (r.u8(), r.bytes(), r.bytes())).length + 4)),
  "header": encoding((c) => flip(c, 120)),
  "no quorum": encoding(noQuorum),
  "one vote for all": encoding((c) => revote(c, (votes, signed) => votes.map(() => signed[0]))),
  "signature": encoding((c) => revote(c, (votes, signed) => votes.map((vote) => (vote === signed[0] ? flip(vote, -40) : vote)))),
  "no certificate": (m) => (m.certificate = undefined),
  "another height": { request: (m) => (m.height = BigInt(paid.height)), reply: (m) => (m.height = BigInt(old.height)) },
});

refuses<api.GetRootsRequest, api.GetRootsResponse>("GetRoots", async (c, limits) => (await c.roots(limits)).height >= paid.height, true, { "stale roots": stale });

const outcome: Ask = async (c, limits) => {
  const { id, outcome, outputs } = await c.send(sent, limits);
  return [id, outcome, outputs.length];
};
const asRefused = (receipt: Uint8Array) => concat(receipt.subarray(0, 32), new Writer().u8(2).u8(0).name("backlog").bytes(empty).done(), receipt.subarray(33));
const settlements = (change: (s: api.Settlement) => unknown) => (m: api.SubmitStreamResponse) => m.settlements.forEach(change);
refuses<never, api.SubmitStreamResponse>("SubmitStream", outcome, [paid.id, paid.outcome, 2], {
  "outcome": settlements((s) => (s.receipts[0] = asRefused(s.receipts[0]))),
  "garbage": settlements((s) => (s.receipts[0] = tag("x"))),
  "height": settlements((s) => (s.height += 1000n)),
  "no certificate": settlements((s) => ([s.height, s.certificate] = [1000_000n, empty])),
  "hidden outputs": settlements((s) => (s.outputs = [])),
  "forged outputs": settlements((s) => (s.outputs[0] = flip(s.outputs[0], -1))),
  "answered": (m) => ([m.answered, m.settlements] = [7n, []]),
  "ordinal": (m) => ([m.refusals, m.settlements] = [[create(api.RefusalSchema, { error: {}, ordinals: [7n] })], []]),
});

refuses<api.SubmitRequest, api.SubmitResponse>("Submit", outcome, [paid.id, paid.outcome, 2], {
  "outcome": (m) => m.fate?.receipt && (m.fate.receipt.proof = asRefused(m.fate.receipt.proof)),
  "hidden outputs": (m) => m.fate?.receipt && (m.fate.receipt.outputs = empty),
}, true);

const fate: Ask = (c, limits) => c.receipt(paid.id, limits).then((fate) => (typeof fate === "string" ? fate : fate.id));
refuses<api.GetReceiptsRequest, api.GetReceiptsResponse>("GetReceipts", fate, paid.id, {
  "another receipt": { request: (m) => (m.ids = [unrelated.id]), reply: (m) => (m.fates[0].id = paid.id) },
  "stale fate": (m) => Object.assign(m.fates[0], { state: api.Fate_State.PENDING, height: BigInt(old.height) }),
  "forged outputs": (m) => (need(m.fates[0].receipt).outputs = flip(need(m.fates[0].receipt).outputs, -1)),
});

const history: Ask = async (c, limits) => {
  const ids: string[] = [];
  for await (const page of c.subscribe({ account: address }, String(old.height), limits)) if (ids.push(...page.entries.map((e) => e.receipt.id)) >= 2) break;
  return ids;
};
refuses<api.GetHistoryRequest, api.GetHistoryResponse>("GetHistory", history, [old.id, paid.id], {
  "reordered": (m) => m.entries.reverse(),
  "repeated": (m) => (m.entries[1] = m.entries[0]),
  "another's bytes": (m) => (m.entries[0].transaction = m.entries[1].transaction),
  "another's history": { request: (m) => (m.account = other.hex) },
  "without its value": (m) => (need(m.entries[0].receipt).outputs = empty),
  "cursor held back": (m) => (m.next = String(old.height)),
  "cursor run ahead": (m) => (m.next = "1000000"),
});

const block: Ask = async (c, limits) => {
  const { settled } = await c.megablock({ ...limits, height: paid.height });
  return settled.filter(({ receipt }) => receipt.id === paid.id).map((s) => [s.transaction?.legs.length, s.receipt.outputs.length, s.purses?.[0].coins]);
};
const inBlock = (change: (m: api.Megablock, node: api.SubBlock) => unknown) => (m: api.GetMegablockResponse) => change(need(m.megablock), need(m.megablock?.parts.at(-1)));
const { bytes: another } = await honest.sign(payment());
refuses<api.GetMegablockRequest, api.GetMegablockResponse>("GetMegablock", block, [[2, 2, [{ asset: "USD", amount: 1n }]]], {
  "no transcript": inBlock((m) => (m.transcript = empty)),
  "another purse": inBlock((m) => (m.transcript = flip(m.transcript, Buffer.from(m.transcript).indexOf("USD") + 3))),
  "results": inBlock((m, node) => (node.results = m.parts[1].results)),
  "forged outputs": inBlock((_, node) => (node.results = flip(node.results, -1))),
  "a short page": inBlock((m) => ([m.parts, m.nextPart] = [m.parts.slice(0, 2), 2])),
  "an empty page": inBlock((m) => (m.parts = [])),
  "an extra part": inBlock((m, node) => m.parts.push(node)),
  "transaction": inBlock((_, node) => node.segments[0].transactions.fill(another)),
  "hidden bundle": inBlock((_, node) => node.segments[0].transactions.fill(empty)),
});

refuses<never, GetSchemaResponse>("GetSchema", async (c, limits) => (await c.schema("ledger", limits)).verified, true, {
  "other decimals": (m) => (m.schema = m.schema.replace("6", "2")),
  "none": (m) => (m.schema = ""),
});

refuses<never, api.QueryResponse>("Query", async (c, limits) => (await c.query(ledger.queries.balance({ account: address, asset: "USD" }), limits)).unverified, { amount: 2n }, {
  "an invented height": (m) => (m.height = 1000_000n),
});

// The lies are told to a client that has no link, and any other is told that there is no more.
const hiding = (change: (m: GetLinksResponse) => unknown) => ({ request: (m: GetLinksRequest) => (m.first = 0), reply: change });
const firstLink = (change: (certificate: Uint8Array, rest: Uint8Array) => Uint8Array[]) => (m: GetLinksResponse) => {
  if (m.links.length === 0) return;
  const [certificate, rest] = change(...decode(m.links[0], (r) => [r.bytes(), r.raw(r.left)] as const));
  m.links[0] = new Writer().bytes(certificate).raw(rest).done();
};
refuses<GetLinksRequest, GetLinksResponse>("GetLinks", async (c, limits) => (await c.sync(limits), c.charter.hash), honest.charter.hash, {
  "another charter": firstLink((certificate, rest) => [certificate, flip(rest, 80)]),
  "no quorum": firstLink((certificate, rest) => [noQuorum(certificate), rest]),
  "no links": hiding((m) => (m.links = [])),
  "not the first": (m) => m.links.shift(),
  "not the last": (m) => m.links.pop(),
  "the first twice": (m) => m.links.length > 0 && m.links.unshift(m.links[0]),
  "no hashes": hiding((m) => ([m.links, m.nodeHashes] = [[], empty])),
  "hashes for a head": hiding((m) => ([m.links, m.nodeHashes, m.head] = [[], empty, concat(tag("N"), m.nodeHashes)])),
  "an older hash": hiding((m) => ([m.links, m.nodeHashes] = [[], concat(m.nodeHashes.subarray(0, 32), genesis.hash)])),
});

test("a false refusal is never passed on", async () => {
  for (const code of [ErrorCode.BAD_SIGNATURE, ErrorCode.QUERY_REJECTED, ErrorCode.PRUNED, ErrorCode.EXPIRED, ErrorCode.UNFUNDED, ErrorCode.INTERNAL]) {
    const liars = new Map<string, string>();
    const refuse: Interceptor = (next) => (request) => {
      const { url, method: { name } } = request;
      if (!liars.has(name)) liars.set(name, url);
      if (name === "GetLinks" || liars.get(name) !== url) return next(request);
      throw new ConnectError("no", Code.InvalidArgument, undefined, [{ desc: ErrorSchema, value: { code, retry: Retry.NEVER } }]);
    };
    const c = connect({ interceptors: [refuse] });
    assert.deepEqual([(await c.send(sent)).id, (await c.read(account(), patient)).value?.USD], [paid.id, 2n]);
  }
});

test("neither a traitor nor somebody on the path can make the client pay twice", async () => {
  await reach(honest, expiryOf(paid.id) + 1);
  const lapse = (signer: number, id: string, network = genesis.hash) => key(`node${signer}`).sign(encodeLapse(network, [id]));
  const signatures = [lapse(0, paid.id), lapse(0, paid.id), lapse(2, old.id), lapse(3, paid.id, zeros)];
  const stop = new AbortController();
  let lies = 0;
  const c = connect({ interceptors: [
    tamper<never, api.SubmitStreamResponse>("SubmitStream", { reply: (m) => ([m.settlements, m.lapsed] = [[], [Buffer.from(paid.id, "hex")]]) }),
    ...urls.map((node, i) => tamper<never, api.GetReceiptsResponse>("GetReceipts", { at: (url) => url.startsWith(node), reply: (m) => {
      [m.fates[0].state, m.fates[0].height, m.lapseSignature] = [api.Fate_State.UNKNOWN, m.height, signatures[i]];
      if (++lies === 4 * urls.length) stop.abort();
    } })),
  ] });
  await assert.rejects(c.send(sent, { signal: stop.signal }), Unsettled);
  assert.ok(stop.signal.aborted);
});
