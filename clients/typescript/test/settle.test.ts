import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import assert from "node:assert/strict";
import { test } from "node:test";
import { exchange, ledger } from "../examples/applications.js";
import { expiryOf } from "../src/format/transaction.js";
import { actingFor, Feed, leg, Policy, query, Refused, Unsettled } from "../src/index.js";
import { Chain } from "../src/net/chain.js";
import { Fates } from "../src/net/fates.js";
import { Router } from "../src/net/router.js";
import { bodyFor } from "../src/signing.js";
import { belongs } from "../src/verify/history.js";
import { Verifier } from "../src/verify/verifier.js";
import { alice, connect, dollars, genesis, key, newKey, patient, pay, reach, urls } from "./network.js";

const client = connect();

test("a bundle with a feed settles, on a stream and in a call", async () => {
  for (const http1 of [false, true]) {
    const [c, to] = [connect({ endpoints: urls.map((url) => ({ url, http1 })) }), newKey().address];
    const { outcome, outputs, id } = await c.submit({ key: alice, legs: [
      ledger.methods.withdraw({ asset: "USD", amount: 5000n }),
      exchange.methods.swap({ pool: 0n, asset: "USD", portion: "all", least: 1n }),
      ledger.methods.deposit({ to, asset: "EUR", portion: new Feed(1, 1) }),
    ] });
    assert.deepEqual(outcome, { status: "applied" });
    const { amount } = exchange.returned.swap(outputs[1]);
    assert.deepEqual(exchange.events(outputs[1]), [{ name: "took", fields: { asset: "USD", amount: 5000n } }]);
    assert.equal((await c.read(ledger.tables.account({ address: to }), patient)).value?.EUR, amount);
    assert.equal((await c.query(ledger.queries.balance({ account: to, asset: "EUR" }), patient)).unverified.amount, amount);
    const fate = await connect().receipt(id, patient);
    assert.deepEqual(typeof fate === "object" && fate.outputs.length, 3);
  }
});

async function credit() {
  const body = JSON.stringify({ account: alice.address.hex, minHeight: client.height });
  const reply = await fetch(new URL("megablock.api.v1.NodeService/GetAccount", urls[0]), { method: "POST", headers: { "content-type": "application/json" }, body });
  return BigInt(((await reply.json()) as { credit: string }).credit);
}

test("the price before signing is the charge of the receipt, and what the account loses", async () => {
  const to = newKey().address;
  for (const terms of [{ legs: [pay(to)], growth: 200n }, { legs: [pay(to), pay(to, 2n ** 62n)] }, { legs: [leg("", "give", alice.address, 1n)] }, { legs: [leg("", "open", to)] }]) {
    await client.submit({ key: alice, legs: [pay(to)] }); // Earlier tests' payments are then below the client's height.
    const [transaction, before] = [{ key: alice, ...terms }, await credit()];
    const price = await client.price(transaction, patient);
    const charge = await connect().charge(await client.submit(transaction), transaction, patient);
    assert.deepEqual([charge, before - (await credit()), price > 0n], [price, price, true]);
  }
  const newcomer = newKey();
  const [first, before] = [{ key: alice, cosigners: [newcomer], legs: [actingFor(newcomer.address)(pay(to))], reference: 1n }, await credit()];
  const price = await client.price(first, patient);
  await client.submit(first);
  assert.equal(before - (await credit()), price, "a first reference buys a row");
});

test("a reference that is too far above the others is charged, and shown so", async () => {
  const transaction = { key: alice, legs: [pay(newKey().address)], reference: (1n << 64n) - 1n };
  const [price, before, receipt] = [await client.price(transaction, patient), await credit(), await client.submit(transaction)];
  assert.deepEqual([receipt.outcome.status, await client.charge(receipt, transaction, patient), before - (await credit())], ["rejected", price, price]);
});

test("a receipt shows the row that it bought, and the reference that it used", async () => {
  const [newcomer, poor] = [newKey(), newKey()];
  await client.submit({ key: alice, legs: [pay(newcomer.address, 10n)] });
  for (const [key, call, usedReference] of [[newcomer, pay(alice.address, 1n), false], [poor, leg("", "give", alice.address, 1n), true]] as const) {
    const transaction = { key, legs: [call], reference: 1n };
    const [price, receipt] = [await client.price(transaction, patient), await client.submit(transaction)];
    assert.deepEqual(receipt.marks, { rowCharge: client.charter.prices.row, usedReference });
    assert.deepEqual([await client.charge(receipt, transaction, patient), price > client.charter.prices.row], [price, true]);
    assert.ok(client.showsRows({ ...receipt, marks: undefined }, bodyFor(transaction, genesis.hash, 1n)));
    assert.ok(belongs({ account: key.address, reference: 1n }, { transaction: bodyFor(transaction, genesis.hash, 1n), receipt }));
    const { settled } = await client.megablock({ ...patient, height: receipt.height });
    assert.deepEqual(settled.find((s) => s.receipt.id === receipt.id)?.receipt.marks, receipt.marks);
  }
});

test("many payments share signatures, and their keys and absent ones are proven", async () => {
  const payees = Array.from({ length: 300 }, () => newKey().address);
  let signatures = 0;
  const counting = { address: alice.address, sign: (message: Uint8Array) => (signatures++, alice.sign(message)) };
  await client.sync(patient);
  await Promise.all(payees.slice(0, 100).map((to, i) => client.submit({ key: counting, legs: [pay(to, BigInt(i + 1))] })));
  assert.ok(signatures < 50, `${signatures} signatures`);
  const { values } = await client.readAll(payees.map((address) => ledger.tables.account({ address })), patient);
  assert.deepEqual(values.map((value) => value?.USD), payees.map((_, i) => (i < 100 ? BigInt(i + 1) : undefined)));
});

test("a payroll of two in three keys that is sent twice is paid once, and heard once", async () => {
  const [keys, to] = [[newKey(), newKey(), newKey()], newKey().address];
  const bank = new Policy(2, keys.map((k) => k.address));
  const { height } = await client.submit({ key: alice, legs: [pay(bank.lock, 1000n)] });
  const references = Array.from({ length: 40 }, (_, i) => BigInt(i + 1));
  const payroll = () => Promise.all(references.map((reference) => client.submit({ key: alice, cosigners: keys.slice(1), reference, legs: [actingFor(bank)(pay(to))] })));
  const first = await payroll();
  assert.ok((await payroll()).every(({ outcome }) => outcome.status === "rejected" && outcome.code === "duplicate"));
  assert.equal(await dollars(client, to), 40n);
  assert.equal((await client.reference(bank.lock, 7n, patient))?.receipt.id, first[6].id);
  const heard: string[] = [];
  for await (const page of client.subscribe({ account: to }, String(height), patient)) if (heard.push(...page.entries.map((e) => e.receipt.id)) >= 40) break;
  assert.deepEqual(heard.sort(), first.map((receipt) => receipt.id).sort());
});

test("it signs anew once a transaction has provably lapsed", async () => {
  const [to, ids] = [newKey().address, [] as string[]];
  const receipt = await client.submit({ key: alice, legs: [pay(to)] }, { onSigned: ({ id }) => ids.push(id) === 1 && reach(client, expiryOf(id) + 1) });
  assert.deepEqual([receipt.id, await client.receipt(ids[0], patient), await dollars(client, to)], [ids.at(-1), "lapsed", 1n]);
});

test("it gets past nodes that are down or silent, and names a transaction that it gives up", async () => {
  const broken: Interceptor = (next) => (request) => {
    if (request.url.startsWith(urls[0])) throw new ConnectError("down", Code.Unavailable);
    return request.url.startsWith(urls[1]) ? new Promise(() => {}) : next(request);
  };
  const [c, to] = [connect({ interceptors: [broken] }), newKey().address];
  await c.submit({ key: alice, legs: [pay(to)] });
  assert.equal(await dollars(c, to), 1n);
  const { id, bytes } = await c.sign({ key: alice, legs: [pay(to)] });
  await assert.rejects(connect({ endpoints: [{ url: urls[0] }], interceptors: [broken] }).send(bytes, { timeoutMs: 100 }), (e) => e instanceof Unsettled && e.id === id);
});

test("mistakes are named", async () => {
  await assert.rejects(client.submit({ key: alice, legs: [leg("nowhere", "go")] }), /no application "nowhere"/);
  await assert.rejects(client.query(query("ledger", "nonsense"), patient), (e) => e instanceof Refused && e.code === "QUERY_REJECTED");
  assert.throws(() => connect({ endpoints: [{ url: "http://bank.example", token: "secret" }] }), /unencrypted/);
});

test("it follows a change of validators", async () => {
  const [asleep, fresh] = [connect(), connect()];
  await asleep.sync(patient);
  const motion = [leg("", "validator", "validator1", "power", 5n), leg("", "remove", "validator3")];
  for (const i of [0, 1, 2]) assert.deepEqual((await client.submit({ key: key(`operator${i}`), legs: [leg("", "vote", 1n), ...motion] })).outcome, { status: "applied" });
  await reach(client, client.height + 66);
  for (const c of [client, asleep, fresh, connect()]) {
    const { certificate } = await c.submit({ key: alice, legs: [pay(newKey().address)] });
    assert.deepEqual([certificate.totalPower, c.charter.validators[3].power], [7n, 0n]);
  }
  assert.equal(connect().charter.validators[3].power, 0n, "the next run starts from the genesis");

  // These two had half of the power, and now have under a third. A client that asks without a sync knows only the genesis.
  const verifier = new Verifier(genesis);
  const router = new Router(verifier, [{ url: urls[0] }, { url: urls[2] }], {});
  const fate = await new Fates(new Chain(verifier, router)).ask((client.height - 1).toString(16).padStart(16, "0").padEnd(64, "0"));
  router.close();
  assert.notEqual(fate, "lapsed");
});
