// Prints how many of an account's later references go ahead of one that was sent, and whose `submit` has ended without a receipt.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setImmediate as idle } from "node:timers/promises";
import { Client, Key, leg, parseGenesis, Unsettled } from "../src/index.js";
import { draft, signTogether } from "../src/signing.js";

const silentNode = createServer().listen(0, "127.0.0.1");
await once(silentNode, "listening");
const genesis = parseGenesis(readFileSync(new URL("../../../../genesis/testdata/founded.json", import.meta.url), "utf8"));
const client = new Client({ genesis, endpoints: [{ url: `http://127.0.0.1:${(silentNode.address() as AddressInfo).port}`, http1: true }] });
const key = new Key(new Uint8Array(32).fill(1));
const submit = (reference: bigint, signal?: AbortSignal) =>
  client.submit({ key, legs: [leg("ledger", "transfer", key.address, "USD", 1n)], reference }, { timeoutMs: 3_600_000, signal });

client.sign = async (transaction) => (await signTogether(key, [await draft(transaction, genesis.hash, 9n)]))[0];
const patience = new AbortController();
silentNode.once("request", () => patience.abort());
await assert.rejects(submit(1n, patience.signal), Unsettled);

let overtaking = 0;
client.sign = () => new Promise(() => overtaking++);
for (let reference = 3n; reference < 100n; reference += 2n) void submit(reference);
await idle();
process.stdout.write(`${overtaking}\n`, () => process.exit());
