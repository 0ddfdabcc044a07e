// The fourth judge: a model of ordering, from docs/reference/charter.md and signers.md. From the genesis's prices and the verified cuts
// it gives every charge, every row at every height, and each verdict of ordering's own. It knows only the node legs that the audit sends.
import { verdicts } from "./check.mjs";
import { printed } from "./returns.mjs";
import * as W from "./wire.mjs";

const num = (x) => Number(x ?? 0), minute = (ms) => Math.floor(ms / 60000), PUBLIC = W.hex(W.ZERO), AMENDMENT_DELAY = 64;
const RULE_OF = { unauthorized: "signers", duplicate: "reference", untimely: "key" };

class Table {
  rows = new Map(); spent = {}; votes = new Map(); passed = []; amendments = []; references = new Set(); keys = new Map(); height = 0;
  constructor(genesis, nodes) { Object.assign(this, { genesis, prices: { ...genesis.prices }, validators: genesis.validators.map((v) => ({ ...v, operator: nodes[v.name].operator })) }); }
  open(account, credit = 0, rate = 0) { this.rows.set(account, { credit, rate, quota: rate * this.genesis.window, lock: account }); }
  adopt() {
    const { prices, window, founders, format } = this.genesis, maxRows = format >= 4 ? 2 ** 24 : 128 * window;
    this.open(PUBLIC, (maxRows / 2) * prices.row, prices.public_rate);
    for (const v of this.validators) this.open(v.node_key, 0, prices.founder_rate);
    for (const founder of founders) this.open(founder, prices.founder_credit, prices.founder_rate);
    for (const v of this.validators) if (this.genesis.format >= 3 && !this.rows.has(v.operator)) this.open(v.operator);
  }
  nextHeight() {
    this.height++;
    for (const row of this.rows.values()) { row.quota = Math.min(row.quota + row.rate, row.rate * this.genesis.window); row.lockBefore = row.lock; }
    for (const app in this.spent) this.spent[app] = Math.max(0, this.spent[app] - this.prices.public_rate);
    const amendment = this.amendments.at(-1);
    if (amendment?.start === this.height) { this.prices.byte = amendment.byte; this.validators = amendment.validators; }
  }
  pay(account, price) {
    const row = this.rows.get(account);
    if (!row || row.quota + row.credit < price) return false;
    row.credit -= Math.max(0, price - row.quota); row.quota = Math.max(0, row.quota - price);
    return true;
  }
  publicPays({ legs }, price) {
    if (!legs[0][0]) return this.rows.get(PUBLIC).quota >= price && this.pay(PUBLIC, price);
    const spent = { ...this.spent };
    for (const [app] of legs) spent[app] = num(spent[app]) + Math.ceil(price / legs.length);
    return legs.every(([app]) => spent[app] <= this.prices.public_rate * this.genesis.window) && (this.spent = spent);
  }
  // Returns the price if it was paid, and the code with which ordering ends the transaction, if any.
  order(tx, time) {
    const { byte, leg } = this.prices, { sender, legs, parties = [], reference, times, once } = tx, lockOf = (account) => this.rows.get(account)?.lockBefore ?? account;
    if (parties.some((p) => p.lock !== lockOf(p.account)) || lockOf(sender) !== sender) {
      this.pay(PUBLIC, Math.min(this.rows.get(PUBLIC).quota, tx.signed.length * byte + leg));
      return { code: "unauthorized" };
    }
    const life = once ? minute(times[1]) + 11 + once.keep - minute(times[0]) : 0;
    const governs = !legs[0][0] && this.validators.some((v) => v.node_key === sender || v.operator === sender), price = governs ? 0 : (tx.signed.length + life) * byte + legs.length ** 2 * leg;
    if (price && !this.pay(sender, price) && !this.publicPays(tx, price)) return { code: "unfunded" };
    if (times && (time < times[0] || time > times[1])) return { price, code: "untimely" };
    if (once && this.keys.has(`${sender} ${once.key}`)) return { price, code: "duplicate" }; // The audit gives a key only one deadline, so none is timely once it is forgotten.
    if (once) this.keys.set(`${sender} ${once.key}`, tx.id);
    const used = `${parties[0]?.account ?? sender} ${reference}`;
    if (reference && this.references.has(used)) return { price, code: "duplicate" };
    if (reference) this.references.add(used);
    return { price, code: legs[0][0] ? undefined : this.nodeLegs(tx.actors?.[0] ?? sender, legs.map(([, call]) => W.readCall(call))) };
  }
  nodeLegs(actor, [[method, first, second], ...motion]) {
    const mine = this.rows.get(actor), other = `${first}`.slice(1);
    if (method === "adopt") return;
    if (method === "vote") return this.vote(actor, num(first), motion);
    if (method === "lock") return void (mine.lock = other);
    if (method === "open") return !mine ? "no_row" : this.rows.has(other) ? "exists" : this.pay(actor, this.prices.row) ? this.open(other) : "no_credit";
    if (method !== "give") return "unauthorized";
    if (!mine || !this.rows.has(other)) return "no_row";
    if (mine.credit < second) return "no_credit";
    mine.credit -= num(second); this.rows.get(other).credit += num(second);
  }
  vote(operator, number, motion) {
    const power = (some) => some.reduce((sum, v) => sum + v.power, 0);
    if (!this.validators.some((v) => v.operator === operator)) return "unauthorized";
    if (number !== this.passed.length + 1) return "stale_motion";
    this.votes.set(operator, `${motion}`);
    if (3 * power(this.validators.filter((v) => this.votes.get(v.operator) === `${motion}`)) <= 2 * power(this.validators)) return;
    this.votes.clear(); this.passed.push(this.height);
    const next = { start: this.height + AMENDMENT_DELAY, byte: this.prices.byte, validators: structuredClone(this.validators) };
    for (const [method, name, first, second] of motion) {
      const validator = next.validators.find((v) => v.name === name);
      if (method === "set") next.byte = num(first);
      else if (method === "validator") validator.power = num(second);
      else if (method === "rotate") Object.assign(validator, { consensus_key: first.slice(1), node_key: second.slice(1) });
      else { const row = this.rows.get(name.slice(1)); row.rate = num(first); row.credit += num(second); }
    }
    this.amendments.push(next);
  }
}

export function ordering({ genesis, nodes, events, calls }, { settled, cuts, charters, manifests, top }) {
  const { result, expect, count } = verdicts(events), table = new Table(genesis, nodes), charges = new Map(), asked = new Map(), [first] = charters;
  for (const e of calls.filter((e) => e.call === "GetAccount" && e.reply)) asked.set(num(e.reply.height), [...(asked.get(num(e.reply.height)) ?? []), e]);
  for (let h = 1; h <= top; h++) {
    table.nextHeight();
    if (h === first?.announced) table.adopt();
    for (const tx of cuts.get(h) ?? []) {
      const expiry = W.expiryOf(tx.id), truth = settled.get(tx.id);
      if (charges.has(tx.id)) count("copies_in_a_cut");
      if (charges.has(tx.id) || h > expiry || expiry >= h + genesis.window) continue;
      charges.set(tx.id, 0);
      if (!(h >= first?.start) || (truth?.height === h && truth.ordering === "backlog")) continue; // Room is not modelled, and what finds none pays nothing.
      const { price = 0, code } = table.order(tx, manifests.get(h).time), said = truth?.height === h ? truth.ordering : undefined, method = !tx.legs[0][0] && W.readCall(tx.legs[0][1])[0];
      const rule = /vote|grant|set/.test(method) ? "council" : tx.once && [code, said].includes("duplicate") ? "key" : RULE_OF[code] ?? RULE_OF[said] ?? "charge";
      expect(method === "adopt" || code === said, rule, `ordering says ${said ?? "nothing"} of ${tx.id} at ${h}, and the model ${code ?? "nothing"}`);
      charges.set(tx.id, price); count(code ? `ordered_${code}` : "charges");
      if (tx.parties && !code) count("sponsored");
    }
    for (const [key, id] of table.keys) if (settled.get(id)?.height === h && /^STATUS_(EXPIRED|REFUSED)/.test(settled.get(id).text)) table.keys.delete(key);
    for (const e of asked.get(h) ?? []) {
      const words = (row) => (row ? `credit ${num(row.credit)}, rate ${num(row.rate)} and quota ${num(row.quota)}` : "no row"), got = words(e.reply.row && e.reply), want = words(table.rows.get(e.request.account));
      expect(got === want, "charge", `${e.request.account} has ${got} at ${h}, and the model says ${want}`, e);
      if (e.reply.row) count("rows_compared");
    }
  }
  const amended = charters.filter((c) => c.start !== c.announced + 2).map((c) => c.announced);
  expect(`${amended}` === `${table.passed}`, "council", `charters were amended at the heights [${amended}], and motions passed at [${table.passed}]`);
  count("motions_passed", table.passed.length);
  for (const c of charters) {
    const want = W.rosterText((table.amendments.findLast((a) => a.start <= c.start) ?? genesis).validators);
    if (expect(W.rosterText(c.validators) === want, "charter", `the charter from ${c.start} has other validators than the genesis and the motions give`) && want !== W.rosterText(genesis.validators)) count("rosters_amended");
  }

  // The command line says beforehand what a payment will cost, and afterwards what it has.
  for (const e of calls.filter((e) => e.memo)) {
    const { id, charge } = printed(e);
    if (!charges.has(id)) continue;
    if (charge !== undefined || e.quote) expect(charge === charges.get(id), "price", `a payment is said to have cost ${charge}, and cost ${charges.get(id)}`, e);
    if (e.quote && expect(e.quote.charge === charges.get(id), "price", `a payment was to cost ${e.quote.charge}, and cost ${charges.get(id)}`, e)) count("prices_quoted");
  }
  // No founder runs out of credit in a run, so no door may call one unfunded.
  for (const e of calls.filter((e) => e.id && e.error?.code === "ERROR_CODE_UNFUNDED"))
    expect(!genesis.founders.includes(W.readTransaction(W.b64(e.request.transaction)).sender), "charge", `${e.id} is refused as unfunded, and its sender has credit`, e);
  return result;
}
