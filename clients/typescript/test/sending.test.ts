// What a client seals, and how long it waits. These need no network.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type ServerResponse } from "node:http";
import * as http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate as idle } from "node:timers/promises";
import { actingFor, Address, Client, Key, Lapsed, leg, Malformed, parseGenesis, Policy, Proposal, Unanswered, Unsettled } from "../src/index.js";
import { Chain } from "../src/net/chain.js";
import { readPage } from "../src/net/histories.js";
import { Node } from "../src/net/node.js";
import { Router } from "../src/net/router.js";
import { sleep } from "../src/net/timers.js";
import type { Turns } from "../src/net/turns.js";
import { Watch } from "../src/net/watch.js";
import * as web from "../src/platform/web.js";
import { type Holding, ReferenceTurns } from "../src/queues.js";
import { draft, signTogether } from "../src/signing.js";
import { Verifier } from "../src/verify/verifier.js";

const genesis = parseGenesis(readFileSync(new URL("../../../../genesis/testdata/founded.json", import.meta.url), "utf8"));
const [sponsor, customer] = [1, 2].map((byte) => new Key(new Uint8Array(32).fill(byte)));
const pay = leg("ledger", "transfer", customer.address, "USD", 1n);

test("whoever sends a proposal seals nothing by that", async () => {
  const proposal = await Proposal.create(genesis, { reference: 1n, legs: [actingFor(customer.address)(pay), actingFor(sponsor.address)(pay)] }).sign(customer);
  await assert.rejects(draft({ key: sponsor, proposal }, genesis.hash, 9n), /has 0 of the 1 seals/);
  assert.equal((await draft({ key: sponsor, cosigners: [sponsor], proposal }, genesis.hash, 9n)).seals.length, 2);
});

test("fewer references overtake a slow one than an account has ranges", async () => {
  const [turns, { signal }] = [new ReferenceTurns(), new AbortController()];
  let [overtaken, settle] = [0, () => {}];
  const slow = turns.take("a", 1n, signal, () => new Promise<void>((resolve) => (settle = resolve)));
  const later = Array.from({ length: 100 }, (_, i) => turns.take("a", BigInt(i + 2), new AbortController().signal, async () => overtaken++));
  await idle();
  assert.equal(overtaken, 15);
  settle();
  await Promise.all([slow, ...later]);
});

test("references that wait go lowest first, and a retry shares the turn that its first try has kept", async () => {
  const [turns, sent] = [new ReferenceTurns(), [] as number[]];
  const take = (reference: number, work: (turn: Holding) => void = () => {}) =>
    turns.take("a", BigInt(reference), new AbortController().signal, async (turn) => (sent.push(reference), work(turn)));
  await take(1, (turn) => turn.keep(() => new Promise(() => {})));
  for (let reference = 2; reference <= 16; reference++) await take(reference);
  const waiting = [19, 17, 18].map((reference) => take(reference));
  await idle();
  assert.equal(sent.length, 16);
  await Promise.all([take(1, (turn) => turn.used()), ...waiting]);
  assert.deepEqual(sent.slice(16), [1, 17, 18, 19]);
});

test("a reference waits for its turn no longer than its timeout or its signal", async () => {
  const client = new Client({ genesis, endpoints: [{ url: "http://node.invalid" }] });
  let signings = 0;
  client.sign = () => new Promise(() => signings++);
  const submit = (reference: number, options = {}) => client.submit({ key: customer, legs: [pay], reference: BigInt(reference) }, { timeoutMs: 10, ...options });
  for (let reference = 1; reference <= 16; reference++) void submit(reference);
  await assert.rejects(submit(17), Unanswered);
  const stop = new AbortController();
  const stopped = submit(18, { timeoutMs: 3_600_000, signal: stop.signal });
  stop.abort(new Error("never mind"));
  await assert.rejects(stopped, /never mind/);
  assert.equal(signings, 16);
  client.close();
});

test("stored bytes are unsettled, whichever step of sending them fails", async () => {
  const client = new Client({ genesis, endpoints: [{ url: "http://node.invalid" }], interceptors: [() => () => Promise.reject(new Error("no node answers"))] });
  const once = { key: "stored", deadline: new Date(Date.now() + 60_000) };
  for (const terms of [{}, { reference: 1n }, { once }, { notAfter: once.deadline }]) {
    const [{ id, bytes }] = await signTogether(customer, [await draft({ key: customer, legs: [pay], ...terms }, genesis.hash, 9n)]);
    for (const signal of [undefined, AbortSignal.abort(new Lapsed("another")), AbortSignal.abort(new Unsettled("another", bytes, ""))]) {
      await assert.rejects(client.send(bytes, { timeoutMs: 5, signal }), (error) => error instanceof Unsettled && error.id === id);
    }
  }
  client.close();
});

test("a call that another's failure has aborted does not take on its verdict", async () => {
  const client = new Client({ genesis, endpoints: [{ url: "http://node.invalid" }] });
  for (const reference of [undefined, 1n]) {
    const signal = AbortSignal.abort(new Unsettled("another", new Uint8Array(), ""));
    await assert.rejects(client.submit({ key: customer, legs: [pay], reference }, { signal }), { name: "AbortError", message: /another/ });
  }
  client.close();
});

test("a text with half a character is refused, and not taken for another", async () => {
  const [deadline, half] = [new Date(Date.now() + 60_000), "order-😀".slice(0, -1)];
  const sign = async (terms: object, text = "USD") => draft({ key: customer, legs: [leg("ledger", "transfer", text)], ...terms }, genesis.hash, 9n);
  await sign({ once: { key: "order-😀", deadline }, memo: "\ufffd" }, "😀");
  await Promise.all([sign({ once: { key: half, deadline } }), sign({ memo: "\ude00" }), sign({}, half)].map((signing) => assert.rejects(signing, Malformed)));
});

test("a policy refuses a member that is no key", () => {
  const refuses = (member: Address) => assert.throws(() => new Policy(1, [member]), /is no key/);
  refuses(new Address(new Policy(2, [sponsor.address, customer.address]).lock.bytes));
  for (let seed = 3; seed < 67; seed++) { // Some of these locks are points of the curve's prime order.
    const bank = new Policy(2, [sponsor.address, new Key(new Uint8Array(32).fill(seed)).address]);
    [bank.lock, Address.parse(String(bank))].forEach(refuses);
  }
});

test("a timeout may be of any length", async () => {
  const router = new Router(new Verifier(genesis), [{ url: "http://node.invalid" }], {});
  for (const timeoutMs of [2 ** 31, Infinity]) {
    assert.equal(await router.race({ timeoutMs, hedgeMs: timeoutMs, attempt: () => new Promise((answer) => setTimeout(answer, 5, "late")) }), "late");
  }
});

test("a call for links lasts for as long as they come", async (t) => {
  const server = createServer().listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  const verifier = new Verifier(genesis);
  const router = new Router(verifier, [{ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, http1: true }], {});
  const [node] = router.nodes;
  let ended = false;
  const call = new Chain(verifier, router).follow(node).catch(() => (ended = true));
  const [, reply] = (await once(server, "request")) as [unknown, ServerResponse];
  reply.setHeader("Content-Type", "application/proto");
  for (let sent = 1; sent <= 5; sent++) {
    reply.write(new Uint8Array(1 << 20));
    while (!ended && !(node.linkBytes >= sent << 20)) await idle();
    t.mock.timers.tick(10_000);
  }
  assert.equal(ended, false);
  t.mock.timers.tick(10_000);
  await call;
});

test("subscriptions that take all of a connection's calls leave room for a payment", async (t) => {
  const server = http2.createServer({ settings: { maxConcurrentStreams: 1 } });
  server.on("stream", (stream, headers) => {
    stream.on("error", () => {});
    if (!headers[":path"]?.endsWith("/GetHistory")) stream.respond({ ":status": 404 }, { endStream: true });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const node = new Node({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }, {});
  t.after(() => (node.close(), server.close()));
  const [chain, held] = [{ verifier: new Verifier(genesis) } as Chain, once(server, "stream")];
  readPage(chain, node, { account: customer.address }, { wait: true }, t.signal).catch(() => {});
  await held;
  await assert.rejects(node.api.submit({}, { timeoutMs: 120_000 }), /404/);
});

test("pages that name one height have it proven once", async () => {
  let calls = 0;
  const node = { endpoint: { url: "any" }, api: { getRoots: () => (calls++, Promise.reject(new Unanswered("silent"))) } } as unknown as Node;
  const verifier = new Verifier(genesis);
  const chain = new Chain(verifier, new Router(verifier, [{ url: "http://node.invalid" }], {}));
  await Promise.all([1, 2, 3].map(() => assert.rejects(chain.confirm(node, 9), Unanswered)));
  await assert.rejects(chain.confirm(node, 9), Unanswered);
  assert.equal(calls, 2);
});

/** Watches of one node in fake time. Its streams say a height every 50 ms, unless they are silent. */
function watching(t: TestContext, turns?: Turns) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const verifier = new Verifier(genesis);
  const router = new Router(verifier, [{ url: "http://node.invalid", http1: true }], {});
  const streams = { opened: 0, open: 0, most: 0, silentUpTo: 0 };
  async function* watch({ fromHeight }: { fromHeight: bigint }, { signal }: { signal: AbortSignal }) {
    const number = ++streams.opened;
    streams.most = Math.max(streams.most, ++streams.open);
    signal.addEventListener("abort", () => streams.open--);
    for (let height = fromHeight; await sleep(50, signal); ) if (number > streams.silentUpTo) yield { height: height++, entries: [], digest: new Uint8Array() };
    throw signal.reason;
  }
  Object.assign(router.nodes[0], { waiting: { watch }, connection: { turns } });
  const chain = { router, intervalMs: 50, certificate: async () => ({}) } as unknown as Chain;
  return {
    streams,
    follow(heights: number[] = []) {
      const own = new Watch(chain, [customer.address], 1);
      t.after(() => own.close());
      void (async () => {
        for (;;) heights.push((await own.next({})).height);
      })();
      return heights;
    },
    async pass(ms: number) {
      for (let passed = 0; passed < ms; passed += 50) {
        t.mock.timers.tick(50);
        await idle();
      }
    },
  };
}

test("a page's watches take turns on two connections, and miss no height", async (t) => {
  const { streams, follow, pass } = watching(t, web.dial({ url: "http://node.invalid" }).turns);
  const watches = Array.from({ length: 12 }, () => follow());
  await pass(5000);
  assert.equal(streams.most, 2);
  for (const heights of watches) assert.ok(heights.length > 5 && heights.every((height, i) => height === i + 1), String(heights));
});

test("a watch goes on when its connection has fallen silent", async (t) => {
  const { streams, follow, pass } = watching(t);
  const heights = follow();
  await pass(500);
  const before = heights.length;
  streams.silentUpTo = 1;
  await pass(26_000);
  assert.ok(before > 0 && heights.length > before + 1 && heights.every((height, i) => height === i + 1), String(heights));
});
