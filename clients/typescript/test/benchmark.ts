// Sends payments from one process, and verifies every receipt: node benchmark.js HOME KEYS SECONDS RATE.
// With one key they share signatures. With thousands, nearly each has its own.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { ledger } from "../examples/applications.js";
import { Client, Key, parseGenesis } from "../src/index.js";

const [home, ...numbers] = process.argv.slice(2);
const [senders, seconds, rate] = numbers.map(Number);
const client = new Client({ genesis: parseGenesis(readFileSync(`${home}/genesis.json`, "utf8")) });
const alice = new Key(readFileSync(`${home}/keys/accounts/alice.key`, "utf8"));
const newKey = () => new Key(crypto.getRandomValues(new Uint8Array(32)));
const [keys, payees] = [senders, 1000].map((length) => Array.from({ length }, newKey));

async function pay(key: Key, to: Key, amount: bigint): Promise<number> {
  const began = performance.now();
  const { outcome } = await client.submit({ key, legs: [ledger.methods.transfer({ to: to.address, asset: "USD", amount })] });
  assert.deepEqual(outcome, { status: "applied" });
  return performance.now() - began;
}

await Promise.all(keys.map((key) => pay(alice, key, 1_000_000n)));
const [began, cpu, payments] = [performance.now(), process.cpuUsage(), [] as Promise<number>[]];
while (payments.length < seconds * rate) {
  const due = Math.min(seconds * rate, ((performance.now() - began) / 1000) * rate, payments.length + rate / 20);
  while (payments.length < due) payments.push(pay(keys[payments.length % senders], payees[Math.floor(payees.length * Math.random() ** 3)], 1n));
  await sleep(5);
}
const waits = (await Promise.all(payments)).sort((a, b) => a - b);
const [took, { user, system }] = [(performance.now() - began) / 1000, process.cpuUsage(cpu)];
const { values } = await client.readAll(payees.map(({ address }) => ledger.tables.account({ address })));
assert.equal(values.reduce((sum, value) => sum + (value?.USD ?? 0n), 0n), BigInt(waits.length));
console.log(`keys=${senders} offered=${rate}: ${Math.round(waits.length / took)} tx/s, p99 ${Math.round(waits[Math.floor(waits.length * 0.99)])} ms,`,
  `${Math.round((user + system) / waits.length)} µs of CPU each`);
client.close();
