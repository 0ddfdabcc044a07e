// The schedule of the network on which quotas and shares bind. faults.mjs runs it.
import { randomBytes } from "node:crypto";
import * as fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { FAULTS, FIRST, caughtUp, damaged, down, each, oneWay, paused, pick, start, until } from "./faults.mjs";
import { launch } from "./founding.mjs";
import { printed } from "./returns.mjs";
import * as W from "./wire.mjs";

const times = (n, f) => Array.from({ length: n }, (_, i) => f(i)), fresh = () => W.account(randomBytes(32));
const transfer = (x) => [["ledger", "transfer", x.load.accounts[3].address, "CHF", 1]], stamp = [["notary", "stamp", 7, "0x" + "00".repeat(32), 0]];
const row = (x, { address }) => x.load.ask(x.load.up(), "GetAccount", { account: address.slice(1), minHeight: x.load.height });

// Sends the same bytes to three validators at once, and again until they have a receipt, have lapsed or are unfunded.
export async function send(x, from, legs, sections) {
  const tx = x.load.once(from, legs, "", sections);
  for (let i = 0; i < 20; i++, await sleep(250)) {
    const answers = await each(x.validators.slice(0, 3), (n) => x.load.ask(n, "Submit", { transaction: tx.bytes, wait: true, proof: {} }, { id: tx.id, once: true }));
    if (answers.some((e) => e.reply?.fate.receipt || /UNFUNDED|EXPIRED/.test(e.error?.code))) return row(x, from);
  }
  throw new Error(`${legs} gets no receipt`);
}
async function member(x, credit) { // an account with a row, that much credit and no quota
  const account = fresh(), [alice] = x.load.accounts;
  await send(x, alice, [["", "open", account.address]]);
  await send(x, alice, [["", "give", account.address, credit]]);
  return account;
}
// Calls `ask` every 25 ms while the flood lasts.
async function beside(flood, ask) {
  const asked = [], timer = setInterval(() => asked.push(ask()), 25);
  await flood.finally(() => clearInterval(timer));
  await Promise.all(asked);
}
function bystander(x, node, rule, legs) {
  const tx = x.load.once(x.load.accounts[1], legs);
  return x.load.ask(node, "Submit", { transaction: tx.bytes }, { id: tx.id, once: true, bystander: rule, ms: 10000 });
}
async function alarm(x, nodes, kind) {
  const raised = (n) => n.status?.disagreements?.find((d) => d.kind === kind);
  await until(30000, () => nodes.every((n) => raised(n)?.evidence));
  for (const n of nodes) x.note({ alarm: kind, of: n.name, raised: !!raised(n), saved: fs.statSync(raised(n)?.evidence ?? "", { throwIfNoEntry: false })?.size });
}
// A dissenter is away for so many heights, and returns with a new release that is still wrong. It is then mended.
async function upgradeDissenter(x, n, rulesFrom, away) {
  const dissent = n.status.disagreements.find((d) => d.kind === "KIND_DISSENT"), height = Number(dissent.height);
  await down([n]); n.upgrade(rulesFrom(height));
  W.need(await until(180000, () => x.load.height > height + away), "the chain does not leave the dissenter behind");
  const from = Date.now();
  start([n]);
  await until(30000, () => Number(n.status?.height) > height + away); await sleep(4000);
  await down([n]); x.note({ upgradedDissenter: n.name, from, height, rules: rulesFrom(height) }); n.lie(false); n.upgrade(0);
  fs.rmSync(dissent.evidence.replace(/json$/, "hold"), { force: true }); start([n]);
}
async function quoted(x) {
  const memo = `quoted ${"x".repeat(Math.random() * 200)} ${++x.load.commands}`;
  await x.load.pay({ memo, quote: printed(await x.command(x.client, [...x.load.payment({ memo }), "--dry-run"], 0)) });
}

export const MARKET = { ...FIRST,
  "charges: the command line says each price beforehand": async (x) => {
    for (let i = 0; !(await row(x, x.load.accounts[0])).reply?.row; i++, await sleep(250)) W.need(i < 120, "no charter is adopted");
    const adopted = x.load.height;
    await until(30000, () => x.load.height > adopted + 8);
    for (let i = 0; i < 3; i++) await quoted(x);
  },
  "charges: strangers empty a public quota, and a member its credit": async (x) => {
    const poor = await member(x, 2000);
    // Each first batch costs more than the whole quota, so ordering has to refuse before any door does.
    const flood = each(x.validators, (n) => x.load.streamOnce(n, times(10, (i) => times(20, () => x.load.once(fresh(), transfer(x), randomBytes(i ? 300 : 10000)))), 300));
    for (let i = 0; i < 14; i++) await send(x, poor, transfer(x));
    await send(x, poor, [["", "give", x.load.accounts[0].address, 2000]]);
    await flood;
  },
  "charges: sponsors, a party that has not sealed, and a replaced key": async (x) => {
    const [alice, bob] = x.load.accounts, [sponsor, owner] = await Promise.all([member(x, 50000), member(x, 50000)]), successor = fresh(), other = fresh();
    await Promise.all([send(x, sponsor, transfer(x), { party: bob }), send(x, other, transfer(x), { party: owner }), send(x, other, transfer(x), { party: alice, key: other }),
      send(x, sponsor, [["", "give", sponsor.address, 1000]], { party: owner, key: sponsor })]);
    await send(x, owner, [["", "lock", successor.address]]);
    await Promise.all([send(x, owner, transfer(x)), send(x, owner, [["", "give", sponsor.address, 1000]]), send(x, successor, [["", "give", sponsor.address, 7]], { party: owner, key: successor })]);
    await each([alice, bob, sponsor, owner, { address: `@${W.hex(W.ZERO)}` }], (account) => row(x, account));
  },
  "references: each is signed three times, around a crash of all": async (x) => {
    const round = () => Promise.all(times(12, (i) => send(x, x.load.accounts[i % 2], transfer(x), { reference: 1 + (i >> 1) })));
    await Promise.all([round(), round()]);
    await down(x.half);
    const waiting = x.load.pay({ timeout: 90, outlasts: true }); // One that finds no node at all gives up at once, and sends nothing.
    await sleep(6000);
    await down(x.all); await sleep(3000); start(x.all); await waiting;
    await round();
    for (const { address } of x.load.accounts.slice(0, 3)) await each(x.all, (n) => x.load.ask(n, "GetHistory", { account: address.slice(1), limit: 200 }));
  },
  "council: a stranger votes, and then the operators one by one": async (x) => {
    const [alice] = x.load.accounts, grantee = await member(x, 1), grant = ["", "grant", grantee.address, 10, 5000, 16], motion = [["", "vote", 1], ["", "set", "byte_price", 2], grant];
    await send(x, alice, motion); await send(x, alice, [grant]);
    for (const n of x.validators) { await send(x, n.account("operator"), motion); await row(x, grantee); }
    const passed = x.load.height;
    while (x.load.height < passed + 70) await send(x, grantee, transfer(x));
    await quoted(x);
  },
  "the command line's payment is rejected, and another is sent into a stall": async (x) => {
    await x.load.pay({ amount: 2n ** 63n });
    await Promise.all([paused(x.half, 4000), x.load.pay({ timeout: 3, node: x.third[0] })]);
  },
  "shares: a flood on one application": async (x) => { // 24 MB, which is over 2 s of the validators' speed, in under half a second
    const from = Date.now(), floods = [];
    for (let i = 0; i < 80; i++, await sleep(1)) (floods[i % 4] ??= []).push(times(20, () => x.load.once(x.load.accounts[0], stamp, randomBytes(15000))));
    await beside(each(x.validators, (n, i) => x.load.streamOnce(n, floods[i], 20)), () => bystander(x, pick(x.validators), "share", pick([transfer(x), [["oracle", "report", 9, 7, 0]]])));
    x.note({ flooded: "notary", from });
  },
  "shares: one host floods a node with dry runs": async (x) => {
    const [n] = x.third, from = Date.now(), tally = { chargedMs: 0, refused: 0, unadvised: 0 }, legs = times(16, () => ["loyalty", "visit", 9, 0]), transaction = x.load.once(x.load.accounts[0], legs).bytes;
    const flood = Promise.all(times(300, async () => {
      while (Date.now() < from + 6000) {
        const { reply, error } = await n.post("DryRun", { transaction }, 5000, "127.0.0.2");
        if (reply) tally.chargedMs += legs.length / 2; else await sleep(200);
        if (error?.code === "ERROR_CODE_OVERLOADED") { tally.refused++; tally.unadvised += !error.retryAfterMs; }
      }
    }));
    await beside(flood, () => (Math.random() < 0.5 ? bystander(x, n, "budget", transfer(x)) : x.load.read(undefined, "ledger", ["supply"], { node: n, bystander: "budget" })));
    x.note({ readFlood: n.name, from, ...tally });
  },
  "the links to a current node grow ever slower": (x) => x.links(oneWay(x.but(x.third), x.third, { delay: 400, later: 1500, since: Date.now(), most: 60000 }), () => x.window("move", sleep(14000))),
  "a split, and then a dissent that meets a new release": async (x) => {
    const [n] = x.last, present = x.validators.filter((v) => !x.third.includes(v));
    await down(x.third);
    const left = x.load.height;
    await until(30000, () => x.load.height > left + 4); // past all that the absent one may have reported on
    x.note({ wrong: "KIND_SPLIT" }); n.lie(true);
    const tx = x.load.once(x.load.accounts[0], stamp);
    await x.load.submitOnce(present[1], tx);
    await alarm(x, present, "KIND_SPLIT");
    x.note({ split: tx.id }); start(x.third);
    await alarm(x, [n], "KIND_DISSENT");
    await upgradeDissenter(x, n, () => 2, 520); // at 2 ms a height, any other node would leap
  },
  "a dissent that meets a new release, whose rules begin above it": async (x) => {
    const [n] = x.last;
    x.note({ wrong: "KIND_DISSENT" }); n.lie(true);
    await alarm(x, [n], "KIND_DISSENT");
    await upgradeDissenter(x, n, (dissent) => dissent + 2, 4);
  },
  "an archive gets a release with new rules": async (x) => {
    const [n] = x.followers, rules = x.load.height - 100;
    await x.stop(n); n.rulesFrom(rules); start([n]);
    await until(60000, () => caughtUp(x, n));
    for (const height of [5, rules >> 1, rules - 1]) for (const named of [true, false])
      await x.load.read(undefined, "ledger", named ? ["balance", x.load.accounts[0].address, "USD"] : ["supply"], { node: n, height, named, earlierRules: true, ms: 10000 });
  },
  "files that are cut short or missing": async (x) => {
    const [n] = x.third;
    for (const pattern of [/^.data.history.[^/]*(sst|log)$/, /^.data.batches/, /^.data.applications.ledger.*(sst|log)$/, /^.signer.record/]) for (const how of ["cut", "removed"]) {
      await damaged(x, n, pattern, how);
      await n.restore("sound", ["data"]); start([n]); await until(30000, () => caughtUp(x, n));
    }
  },
  "charges: rows come back to an empty disk": FAULTS["wipe a third"],
  "launch a network whose application does not answer": async (x) => x.note(await launch(x.client, x.sparePort, `${x.last[0].home}.old`)),
};
