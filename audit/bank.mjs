// The network on which banks pay with idempotency keys, watch accounts and read within a scope. These are its further clients, and its schedule.
import { randomBytes, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { AMENDED } from "./council.mjs";
import { FAULTS, FIRST, caughtUp, down, each, paused, pick, start, until } from "./faults.mjs";
import { send } from "./market.mjs";
import { RULES } from "./model.mjs";
import * as W from "./wire.mjs";

const below = (n) => Math.floor(Math.random() * n), base64 = (b) => Buffer.from(b).toString("base64"), plain = ({ address }) => address.slice(1);
export const MEMBER = 1; // of the load's accounts, the one that is in the member's scope

// Signs a payment anew, with the key and the deadline of its first attempt.
function attempt(load, { from, legs, key, times }) {
  const raw = W.sign(from, load.hash, load.height + load.genesis.window / 2, legs, "", { once: key, times }), tx = { id: W.readTransaction(raw).id, bytes: base64(raw) };
  load.sent.push(tx); load.open.set(tx.id, tx);
  return load.submit(tx);
}
function askAbout(load, { from, key }, node = load.any()) {
  const request = { account: plain(from), idempotencyKey: base64(key) };
  return Promise.all([load.ask(node, "GetAccount", request), load.ask(node, "GetHistory", request)]);
}
async function payWithKey(load, life = pick([200, 1000, 3000, 10000, 60000])) {
  const to = load.account().address, transfer = ["ledger", "transfer", to, "USD", 1 + below(1000)], withdraw = ["ledger", "withdraw", "EUR", 1 + below(1000)];
  const legs = pick([[transfer], [transfer], [withdraw, ["ledger", "deposit", to, "EUR", "all"]], [withdraw, ["exchange", "deposit", to, "EUR", "all"]]]);
  const payment = { from: load.account(), legs, key: randomUUID(), times: [Date.now() - 60000, Date.now() + life] };
  (load.keyed ??= []).push(payment);
  await Promise.all([0, below(100), below(4000)].map(async (ms) => { await sleep(ms); await attempt(load, payment); await askAbout(load, payment); }));
}
async function retry(load) {
  const payment = pick(load.keyed?.slice(-300) ?? []);
  if (payment) await Promise.all([attempt(load, payment), askAbout(load, payment)]);
}
// The command line: two gateways send one payment at about the same time, and a third asks what has become of it.
async function payByCommand(load) {
  const key = randomUUID(), deadline = new Date(Date.now() + pick([1000, 3000, 20000])).toISOString(), flags = ["--deadline", deadline, "--timeout", "15s", "--json"];
  const run = (...args) => load.ask(load.client, "command", { args: [...args, ...flags] }, { paysWithKey: key, ms: 25000 });
  const pay = () => run("tx", "--from", "carol", "--idempotency-key", key, "ledger", "transfer", load.accounts[0].address, "USD", "1");
  await Promise.all([pay(), sleep(below(2000)).then(pay), sleep(below(4000)).then(() => run("payment", "@carol", key))]);
}

async function watch(load, node = load.up(), { token, accounts = [load.account(), load.account()] } = {}) {
  const t0 = Date.now(), responses = [], s = node.stream("Watch", (response) => responses.push(response), token);
  const request = { accounts: base64(W.cat(...new Set(accounts.map((a) => a.pub)))), fromHeight: Math.max(1, load.height - below(pick([20, 400]))), digests: below(3) === 0 };
  s.send(request); s.end();
  await Promise.race([s.closed, sleep(1500)]); s.abort();
  load.calls.push({ t0, node: node.name, watched: [...new Set(accounts.map(plain))], scoped: !!token, request, responses, t1: Date.now() });
}

// The member asks a node that knows its scope about its own business or a rival's. The other judges pass over these, which have no `call`.
async function asMember(load) {
  const node = pick(load.nodes.filter((n) => n.memberToken)), own = load.accounts[MEMBER], rival = pick(load.accounts.filter((a) => a !== own)), who = pick([own, rival]);
  if (below(20) === 0) return watch(load, node, { token: node.memberToken, accounts: pick([[own], [who], [own, rival]]) });
  const application = pick(["ledger", "exchange", "lending"]), keyOf = (a) => base64(W.call(["account", a.address])), recent = pick(load.sent.slice(-500));
  const [method, request] = pick([
    ["Query", { application, key: keyOf(who), proof: {} }], ["Query", { application, keys: [keyOf(own), keyOf(who)], proof: {} }],
    ["Query", { application, key: keyOf(who), height: Math.max(1, load.height - below(50)), proof: {} }],
    ["Query", { application: "ledger", call: base64(W.call(["balance", who.address, "USD"])), proof: {} }],
    ["GetAccount", { account: plain(who), prove: true }], ["GetHistory", { account: plain(who), newestFirst: true, limit: 5 }],
    ["DryRun", { transaction: load.once(who, [["ledger", "transfer", (who === own ? rival : own).address, "USD", 1]]).bytes }],
    ...(recent ? [["GetReceipts", { ids: [recent.id], withTransactions: true }]] : []), ["GetMegablock", { withTransactions: true }]]);
  const t0 = Date.now(), { reply: shown, error: refusal } = await node.as(node.memberToken).post(method, request, 2500);
  load.calls.push({ t0, node: node.name, member: plain(own), about: method === "GetMegablock" ? "all" : method === "GetReceipts" ? undefined : plain(who), method, request, shown, refusal, t1: Date.now() });
}

// What the load does besides, at each of its ticks of 20 ms.
export function bankJobs(load, tick) {
  return [[10, payWithKey], [15, retry], [150, payByCommand], [40, watch], [4, asMember],
    [15, () => load.ask(load.any(), "GetAccount", { account: plain(load.account()), prove: true })],
    [20, () => load.ask(load.any(), "GetHeightProof", { height: Math.max(1, load.height - 1 - below(pick([100, load.height]))) })],
  ].filter(([every]) => tick % every === 0).map(([, job]) => () => job(load));
}

// A validator returns when its peers have pruned what it lacks, and is at once asked about old keys.
async function wayBack(x, n, copy, during = async () => {}) {
  W.need(await until(60000, () => x.validators.every((v) => Number(v.status?.oldestHeight) > 1)), "the validators do not prune");
  await down([n]); await n.restore(copy); start([n]); await during();
  const asking = setInterval(() => askAbout(x.load, pick(x.load.keyed), n), 50);
  await until(60000, () => caughtUp(x, n)).finally(() => clearInterval(asking));
  x.note({ cameBack: n.name });
  await Promise.all(x.load.keyed.slice(0, 100).map((payment) => askAbout(x.load, payment, n)));
}
// Keys with the longest life are sent before the fault, and again after it.
const acrossKeys = (fault) => async (x) => {
  await Promise.all(Array.from({ length: 10 }, () => payWithKey(x.load, 300000)));
  const before = x.load.keyed.filter(({ times }) => times[1] > Date.now() + 200000).slice(-10);
  await fault(x);
  await until(60000, () => x.validators.every((n) => caughtUp(x, n)));
  await Promise.all(before.map((payment) => attempt(x.load, payment)));
};
async function freeze(x) { // the member, who provides to every pool
  const [issuer, holder, friend] = x.load.accounts, heeds = Object.keys(RULES).reverse().map((app) => [app, "heed"]), toFriend = (asset) => ["ledger", "deposit", friend.address, asset, "all"];
  const order = (method) => send(x, issuer, [["ledger", method, "GBP", holder.address], ...heeds]);
  const read = () => each(["ledger", "exchange"], (app) => x.load.read(undefined, app, ["account", holder.address], { node: x.load.up() }));
  await send(x, holder, [["exchange", "add", 2, 1000, 10n ** 12n, 10n ** 12n]]); await order("freeze");
  const from = x.load.height, tryAll = () => each([
    [["ledger", "transfer", friend.address, "GBP", 5]], [["exchange", "trade", 2, "GBP", 5000, 0]], [["exchange", "trade", 3, "USD", 5000, 0]], [["exchange", "remove", 2, 1000, 0, 0]],
    [["exchange", "add", 3, 1000, 10n ** 12n, 10n ** 12n]], [["exchange", "payout", "GBP", 5000], ["exchange", "swap", 2, "GBP", "all", 0], toFriend("USD")],
    [["ledger", "withdraw", "USD", 5000], ["exchange", "route", 2, 3, "USD", "all", 0], toFriend("USD")], [["lending", "payout", "GBP", 5], toFriend("GBP")],
  ], async (legs) => { await send(x, holder, legs); await read(); });
  await tryAll(); await FAULTS["wipe a third"](x); await tryAll();
  await until(60000, () => x.third.every((n) => caughtUp(x, n))); await tryAll();
  x.note({ frozen: holder.address, heights: [from, x.load.height] });
  await order("unfreeze");
}

const again = (...names) => Object.fromEntries(names.map((name) => [name, AMENDED[name] ?? FAULTS[name]]));
export const BANK = { ...FIRST,
  ...again("amendments: every key, the powers and a price", "kill a third", "pause a third", "cut off a third"),
  "keys: deadlines pass while the ledger hangs, and then the exchange": async (x) => { for (const app of ["ledger", "exchange"]) await paused(x.all, 4000, app); },
  "keys: deadlines pass in a stall": FAULTS["kill half"],
  "keys: all reboot": acrossKeys(FAULTS["reboot all"]),
  "a provider is frozen, while a third is wiped": freeze,
  "the way back: from an old disk": acrossKeys((x) => wayBack(x, x.last[0], "old")),
  "the way back: from an empty disk, with kills": acrossKeys((x) => wayBack(x, x.third[0], null, async () => {
    for (let i = 0; i < 4; i++) { await sleep(500 + below(2000)); await down(x.third); start(x.third); }
  })),
  "the way back: every validator in turn": acrossKeys(async (x) => { for (const n of x.validators) await wayBack(x, n, null); }),
};
export function configureBank(nodes, member) {
  for (const n of nodes.filter((n) => n.power)) { n.configure("retention", `'${(n.retention = 10000) / 1000}s'`); n.prunes = true; }
  nodes.at(-1).configure("archive", (nodes.at(-1).archive = true));
  for (const n of nodes.slice(-2)) { n.serveOnlyMembers(W.hex(randomBytes(32))); n.admit(W.hex(randomBytes(32)), member); }
}
