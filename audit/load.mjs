// The clients. Every request and its reply goes into the record; nothing is judged here.
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { ASSETS, CREATED, FIELDS, OBJECT, RULES } from "./model.mjs";
import * as W from "./wire.mjs";

const below = (n) => Math.floor(Math.random() * n), pick = (a) => a[below(a.length)], chance = (p) => Math.random() < p;
const range = (n, from = 0) => Array.from({ length: n }, (_, i) => from + i);
const amount = () => (chance(0.01) ? pick([0n, 2n ** 64n - 1n]) : BigInt(Math.floor(10 ** (Math.random() * 10.3))));
const METHODS = Object.entries(RULES).flatMap(([app, rules]) => Object.keys(rules).map((k) => [app, ...k.split(" ")]));
// Objects 0 to 3 of these are only ever counted up together, by one bundle, so their counters must always be equal.
export const COUNTERS = [["loyalty", "card", 1], ["oracle", "feed", 0], ["voting", "poll", 3], ["notary", "book", 0]];

export class Load {
  calls = []; height = 0; fetched = 0; sent = []; open = new Map(); busy = 0; sweeps = 0; streams = 0; commands = 0; answered = []; interned = new Map();
  paid = new Map(); // every object that a transaction may have paid into
  serials = new Map(); // of the objects that have been read
  sessions = range(24).map((id) => ({ id, seen: 0 }));
  constructor({ genesis, nodes, seeds, client }) {
    Object.assign(this, { genesis, nodes, client, accounts: [...seeds.map(W.unhex), ...range(9).map(() => randomBytes(32))].map(W.account) });
    this.hash = W.genesisHash(genesis);
    const [first, ...rest] = genesis.validators; // networks of the same name, which differ in their time, or in one key
    this.siblings = [{ time: "2020-01-01T00:00:00Z" }, { validators: [{ ...first, node_key: W.hex(this.accounts[5].pub) }, ...rest] }].map((change) => W.genesisHash({ ...genesis, ...change }));
    const op = this.accounts[0];
    this.objects = Object.fromEntries(CREATED.map((app) => [app, [4, 5].map((reference) => ({ reference, parties: [op, op, op] }))]));
  }
  async ask(node, call, request, { session, ms = 2500, ...tags } = {}) {
    const t0 = Date.now(), { born } = node, answer = await (call === "GET" ? node.get(request.path, ms) : call === "command" ? node.command(request.args, ms)
      : call === "RAW" ? node.raw(request, ms) : call === "MESH" ? node.knock(randomBytes(1 + below(300))) : node.post(call, request, ms));
    const entry = { t0, node: node.name, born: born === node.born ? born : undefined, session: session?.id, call, request, ...tags, ...answer, t1: Date.now() };
    const { reply } = entry, height = Number(reply?.height ?? 0);
    for (const c of reply?.certificates ?? (reply?.certificate?.encoding ? [reply.certificate] : [])) c.encoding = this.interned.get(c.encoding) ?? (this.interned.set(c.encoding, c.encoding), c.encoding);
    for (const fate of reply?.fates ?? (reply?.fate ? [reply.fate] : [])) if (fate.receipt || (fate.state === "STATE_UNKNOWN" && Number(fate.height) >= W.expiryOf(fate.id))) this.open.delete(fate.id);
    if (reply?.value && request.key && request.application in FIELDS) {
      const [, ...id] = W.readCall(W.b64(request.key)), record = W.readCall(W.cat(W.call(["record"]), W.b64(reply.value))).slice(1);
      this.serials.set(`${request.application} ${id}`, record[FIELDS[request.application]]);
    }
    if (reply && request.call && !request.height && /names|vesting/.test(request.application)) this.answered.push(entry); // to ask again at that height, much later
    if (session) session.seen = Math.max(session.seen, height);
    this.height = Math.max(this.height, height);
    this.calls.push(entry);
    return entry;
  }
  any() { return pick(this.nodes); }
  up() { return pick(this.nodes.filter((n) => n.child)) ?? this.any(); }
  account() { return this.accounts[chance(0.6) ? below(3) : below(12)]; }
  argument(kind) {
    return { "@": () => this.account().address, "#": () => "0x" + W.hex(randomBytes(32)), a: () => (chance(0.02) ? "XXX" : chance(0.5) ? "USD" : pick(ASSETS)),
      w: () => pick(["name-5", "No", `n${below(6)}`, `n${below(6)}`, `n${below(99)}`]), p: () => (chance(0.85) ? "all" : amount()), n: amount, o: () => below(6.2),
      i: () => (chance(0.4) ? 4 + below(2) : 1024 + below(6)), l: () => (chance(0.8) ? 0 : amount()), m: () => (chance(0.8) ? 10n ** 12n : amount()),
      s: () => pick([0, 1, 2, 9, 9, 60, 86401]), t: () => pick([0, 0, 0, 7, 1001]), c: () => below(4.3), d: () => below(2.5), r: () => 4 }[kind]();
  }
  legs() {
    const to = this.account().address, asset = pick(ASSETS), r = Math.random(), k = below(4), spoil = chance(0.3);
    const bad = () => pick([["oracle", "require", 9, 0, 0], ["notary", "stamp", 99999, this.argument("#"), 0], ["ledger", "withdraw", "CHF", 1], ["lending", "flash", "GBP", 1], ["ledger", "burn", "USD", 2n ** 63n]]);
    const bundle = (...legs) => (spoil ? [...legs, bad()] : legs), n = amount();
    if (r < 0.25) return [["ledger", "transfer", to, asset, amount()]];
    if (r < 0.3) return [["exchange", "trade", below(2), pick(["USD", "EUR"]), amount(), 0]];
    if (r < 0.45) return bundle(["loyalty", "visit", k, 0], ["oracle", "report", k, 1 + below(999), 0], ["voting", "signal", k, 0, 0], ["notary", "stamp", k, this.argument("#"), 0]);
    if (r < 0.53) return bundle(["ledger", "withdraw", "USD", n], ["exchange", "swap", below(2), "USD", "all", 1], [pick(["ledger", "lending"]), "deposit", to, "EUR", "all"]);
    if (r < 0.58) return bundle(["lending", "flash", "USD", n], ["exchange", "route", 1, 0, "USD", "all", 0], ["lending", "settle", "USD", 0]);
    if (r < 0.66) return bundle([pick(["exchange", "lending"]), "payout", asset, n], [pick(["ledger", "exchange", "lending"]), "deposit", to, asset, "all"]);
    if (r < 0.665) return [["lending", "flash", "EUR", pick([n, 7n * 10n ** 11n])], ["lending", "flash", "EUR", pick([n, 7n * 10n ** 11n])], ["lending", "settle", "EUR", 0]];
    if (r < 0.675) { // The issuer's orders, and clawbacks. They spare the accounts that other cases rely on.
      const holder = this.accounts[3 + below(9)].address, from = this.accounts[0];
      return Object.assign(chance(0.3) ? [["ledger", "warrant", "GBP"], [pick(["ledger", "exchange", "lending"]), "seize", holder, "GBP", n], ["ledger", "deposit", to, "GBP", "all"], ["ledger", "heed"]]
        : [["ledger", pick(["freeze", "unfreeze"]), "GBP", holder], ...Object.keys(RULES).reverse().map((app) => [app, "heed"])], { from });
    }
    // Any method at all, with money brought before it and taken away after it.
    const [app, method, kinds] = pick(METHODS.filter((m) => m[1][0] !== "?" && (r < 0.9 || m[2].includes("r")))), args = [...kinds].map(this.argument, this);
    const { from, more = [] } = kinds.includes("r") ? this.aim(app, kinds, args) : {};
    const used = args.find((a) => ASSETS.includes(a)) ?? "USD", gives = /collect|claim|redeem|sweep|payout|route/.test(method) || args[kinds.indexOf("t")] === 7;
    if (chance(0.02)) args.splice(below(args.length), 1, ...pick([[], ["some"], [5, 5]]));
    return Object.assign([...(kinds.includes("p") || more.length ? [["ledger", "withdraw", used, from && chance(0.5) ? 1000 : n]] : []),
      [app, chance(0.01) ? "nothing" : method, ...args], ...more, ...(gives ? [["ledger", "deposit", to, used, "all"]] : [])], { from });
  }
  // Points a method's arguments at a recent object, or a new one, and picks one of its parties as the sender.
  aim(app, kinds, args) {
    const known = this.objects[app], creates = kinds[0] === "r", fresh = creates && chance(0.6);
    if (fresh) known.push({ reference: 1024 + known.length, parties: range(3).map(() => this.account()) });
    const { reference, parties } = fresh ? known.at(-1) : chance(0.15) ? pick(known) : pick(known.slice(-4)), id = [parties[0].address, reference], others = parties.slice(1).map((a) => a.address);
    if (creates) args[0] = reference; else args.splice(0, 2, ...id);
    for (let i = kinds.indexOf("r") + 1, k = 0; kinds[i] === "@"; i++, k++) if (chance(0.95)) args[i] = others[k];
    if (kinds.includes("n") && chance(0.6)) args[kinds.indexOf("n")] = 1000; // so that invoices get settled
    if (!creates && app in FIELDS) {
      const serial = this.serials.get(`${app} ${id}`);
      if (serial) args.push(serial); else this.read(undefined, app, [OBJECT[app], ...id]);
    }
    const pay = creates && chance(0.25) && { escrow: ["fund", ...id, ...others], auction: ["bid", ...id], invoices: ["pay", ...id] }[app];
    if (pay || kinds.includes("p")) this.paid.set(`${app} ${id}`, [app, [OBJECT[app], ...id]]);
    return { from: creates ? parties[0] : pick([...parties, this.account()]), more: pay ? [[app, ...pay, "all"]] : [] };
  }
  submit(tx, session, node = this.any()) {
    return this.ask(node, "Submit", { transaction: tx.bytes, wait: true, proof: chance(0.7) ? {} : undefined }, { session, id: tx.id, invalid: tx.invalid });
  }
  transaction() {
    const legs = this.legs(), invalid = chance(0.04) ? pick(["signature", "genesis", "genesis", "relabelling", "application", "sender"]) : undefined;
    const expiry = this.height + (chance(0.1) ? below(5) : chance(0.02) ? this.genesis.window + below(4) : this.genesis.window / 2);
    if (invalid === "application") legs.push(["nobody", "home"]);
    const raw = W.sign(legs.from ?? this.account(), invalid === "genesis" || invalid === "relabelling" ? pick(this.siblings) : this.hash, expiry, legs);
    if (invalid === "signature") raw[raw.length - 40] ^= 1;
    if (invalid === "relabelling") W.unhex(this.hash).copy(raw, 49); // signed for a sibling, and then given this genesis's hash
    if (invalid === "sender") { raw.fill(0, 1, 33)[1] = below(2); raw.fill(0, raw.length - 64)[raw.length - 64] = 1; } // a key of small order, and a signature that ZIP-215 accepts for it
    const tx = { id: W.readTransaction(raw).id, bytes: raw.toString("base64"), invalid, registers: legs[0][1] === "register" && legs[0][2] };
    this.sent.push(tx);
    if (!invalid) this.open.set(tx.id, tx);
    return tx;
  }
  async write(session) {
    const tx = this.transaction(), copies = chance(0.15) ? [...this.nodes].sort(() => Math.random() - 0.5).slice(0, 3) : [this.any()];
    await Promise.all(copies.map((n) => this.submit(tx, session, n)));
    if (tx.registers && !this.open.has(tx.id)) return this.read(session, "names", ["resolve", tx.registers], { named: true });
    if (!this.open.has(tx.id)) return chance(0.3) && this.read(session, ...pick([["ledger", ["account", this.account().address]], ["exchange", ["pool", 0]]]));
    await sleep(500);
    await this.submit(tx, session);
  }
  // A transaction that is sent once and to one node, and by nobody again.
  once(from, legs, memo, sections) { const raw = W.sign(from, this.hash, this.height + this.genesis.window / 2, legs, memo, sections); return { id: W.readTransaction(raw).id, bytes: raw.toString("base64"), once: true }; }
  submitOnce(node, tx) { return this.ask(node, "Submit", { transaction: tx.bytes }, { id: tx.id, once: true, ms: 10000 }); }
  async streamOnce(node, batches, ms) {
    const tags = { t0: Date.now(), node: node.name, born: node.born, call: "SubmitStream", stream: ++this.streams, request: {} };
    const s = node.stream(tags.call, (reply) => { this.height = Math.max(this.height, Number(reply.height ?? 0)); this.calls.push({ ...tags, reply, t1: Date.now() }); });
    for (const batch of batches) { this.calls.push({ ...tags, batch, t1: Date.now() }); s.send({ transactions: batch.map((tx) => tx.bytes) }); await sleep(ms); }
    s.end();
    const closed = await Promise.race([s.closed, sleep(40000, "by the client")]);
    s.abort(); await s.closed;
    this.calls.push({ ...tags, closed, t1: Date.now() });
  }
  // Payments with long memos, `count` of them every `ms`, so that the chain has a rate worth the name. Returns what ends them.
  ballast(nodes, bytes, count, ms) {
    const timer = setInterval(() => { const node = pick(nodes); range(count).forEach(() => this.submitOnce(node, this.once(this.accounts[1], [["ledger", "transfer", this.accounts[2].address, "CHF", 1]], randomBytes(bytes)))); }, ms);
    return () => clearInterval(timer);
  }
  // Every kind of question at once, with and without the height that is known, and about what was sent a moment ago.
  burst(node, ms) {
    const session = { seen: this.height }, recent = () => this.sent.at(-1 - below(Math.min(400, this.sent.length))), options = { ms, burst: true };
    return Promise.all([undefined, session].flatMap((s) => [this.read(s && { ...s }, ...this.key(), { node, ...options }), this.read(s && { ...s }, "ledger", ["supply"], { node, ...options }), this.dryRun(s && { ...s }, node, options),
      this.ask(node, "GetReceipts", { ids: range(20).map(() => recent().id), minHeight: s?.seen, proof: {} }, options), this.ask(node, "GetRoots", { minHeight: s?.seen }, options),
      this.ask(node, "GetMegablock", { minHeight: s?.seen, withTransactions: true }, options), this.ask(node, "GetStatus", {}, options), this.ask(node, "GET", { path: "/readyz" }, options),
      ...range(2).map(recent).map((tx) => this.ask(node, "Submit", { transaction: tx.bytes }, { id: tx.id, invalid: tx.invalid, ...options }))]));
  }
  // The command line, from one home: a payment with a memo of its own, or a read from one node.
  shipped(node, pay = !node && chance(0.5)) {
    if (pay) return this.pay();
    const { port } = node ?? pick(this.nodes.filter((n) => !n.token));
    return this.ask(this.client, "command", { args: ["query", "--node", `http://127.0.0.1:${port}`, "--timeout", "3s", "ledger", "supply", "--json"] }, { shipped: true, ms: 35000 });
  }
  payment({ memo, timeout = 30, amount = 1, node }) {
    return ["tx", "--from", "carol", "--memo", memo, "--timeout", `${timeout}s`, ...(node ? ["--node", `http://127.0.0.1:${node.port}`] : []), "ledger", "transfer", this.accounts[1].address, "GBP", `${amount}`, "--json"];
  }
  pay({ memo = `command ${++this.commands}`, timeout = 30, amount, node, ...tags } = {}) {
    return this.ask(this.client, "command", { args: this.payment({ memo, timeout, amount, node }) }, { shipped: true, memo, ms: 1000 * timeout + 5000, ...tags });
  }
  // Somebody who is no member asks a node that serves only those.
  async stranger(node) {
    const tx = this.once(this.accounts[0], [["ledger", "transfer", this.accounts[1].address, "USD", 1]]), service = "/megablock.api.v1.NodeService/", basic = (s) => `Basic ${Buffer.from(s).toString("base64")}`;
    const credential = pick([undefined, undefined, "Bearer ", `Bearer ${W.hex(randomBytes(32))}`, `Bearer ${W.hex(W.H(node.token))}`, `Bearer ${node.token.slice(0, -1)}`, basic(`${node.token}:`), basic("auditor:")]);
    const [call, body] = pick([["Submit", { transaction: tx.bytes }], ["Submit", { transaction: tx.bytes }], ["DryRun", { transaction: tx.bytes }], ["GetStatus", {}], ["GetRoots", {}], ["GetMegablock", {}], ["GetReceipts", { ids: [tx.id] }], ["Query", { application: "ledger", keyText: "supply" }]]);
    if (chance(0.15)) {
      const t0 = Date.now(), name = pick(["SubmitStream", "StreamMegablocks"]);
      let replies = 0;
      const s = node.stream(name, () => replies++, "");
      s.send(name === "SubmitStream" ? { transactions: [tx.bytes] } : {}); s.end();
      await Promise.race([s.closed, sleep(1500)]); s.abort();
      return this.calls.push({ t0, node: node.name, call: "RAW", request: { method: "POST", path: service + name }, stranger: tx.id, status: replies ? 200 : undefined, t1: Date.now() });
    }
    const request = chance(0.6) ? { method: "POST", path: pick(["", "", "", "/livez/..", "/readyz/.."]) + service + call + pick(["", "", "?/livez"]), body: JSON.stringify(body) }
      : { method: "GET", path: pick(["/", "/page/", "/page/live", "/livez", "/readyz", "/livez/../", "/metrics", `${service}GetStatus?encoding=json&message=%7B%7D`]) };
    return this.ask(node, "RAW", { ...request, headers: { "content-type": "application/json", ...(credential && { authorization: credential }) } }, { stranger: tx.id });
  }
  // A request that cannot be answered, at the API, and a stranger at the mesh.
  junk(node) {
    const huge = "18446744073709551615", spoilt = W.b64(pick(this.sent).bytes).subarray(0, below(150)).toString("base64"), key = W.call(["supply"]).toString("base64");
    const [call, body] = pick([["Submit", { transaction: spoilt }], ["DryRun", { transaction: spoilt }], ["Submit", { transaction: randomBytes(140000).toString("base64") }], ["GetRoots", { height: huge }], ["GetRoots", { minHeight: huge }],
      ["GetMegablock", { height: huge }], ["GetReceipts", { ids: ["zz"] }], ["GetReceipts", { ids: ["00"] }], ["GetReceipts", { ids: Array(300).fill("00".repeat(32)) }], ["Query", { application: "ledger" }], ["Query", { application: "nobody", key }],
      ["Query", { application: "ledger", key, height: huge }], ["Query", { application: "ledger", call: randomBytes(9).toString("base64") }], ["Query", { application: "ledger", keyText: '"' }], ["GetStatus", { samples: Array(65).fill("AA==") }],
      ["GetRoots", { proof: { heldHeights: Array(100).fill(1) } }], ["GetStatus", "[".repeat(3000)], ["Query", randomBytes(99).toString("latin1")]]);
    const headers = { "content-type": "application/json", ...(node.token && { authorization: `Bearer ${node.token}` }) };
    return Promise.all([this.ask(node, "MESH", {}), this.ask(node, "RAW", { method: "POST", path: `/megablock.api.v1.NodeService/${call}`, headers, body: typeof body === "string" ? body : JSON.stringify(body) }, { junk: true })]);
  }
  // One of the two streams, for a few seconds. Each reply goes into the record by itself, and then how the stream closed.
  async stream(call) {
    const node = this.up(), t0 = Date.now(), tags = { t0, node: node.name, born: node.born, call, stream: ++this.streams };
    const request = call === "SubmitStream" ? {} : { fromHeight: Math.max(1, this.height - below(chance(0.8) ? 10 : 200)), withTransactions: true };
    const s = node.stream(call, (reply) => { this.height = Math.max(this.height, Number(reply.height ?? 0)); this.calls.push({ ...tags, request, reply, t1: Date.now() }); });
    if (request.fromHeight) s.send(request);
    else for (let i = 0; i < 4; i++, await sleep(below(300))) {
      const batch = range(1 + below(5)).map(() => (chance(0.1) && pick(this.sent.slice(-300))) || this.transaction());
      this.calls.push({ ...tags, request, batch, t1: Date.now() });
      s.send({ transactions: batch.map((tx) => tx.bytes) });
    }
    s.end();
    const closed = await Promise.race([s.closed, sleep(request.fromHeight ? 1500 : 40000, "by the client")]);
    s.abort(); await s.closed;
    this.calls.push({ ...tags, request, closed, t1: Date.now() });
  }
  read(session, application, key, { height, named, node = this.any(), ...tags } = {}) {
    const at = height ? { height } : { minHeight: session?.seen };
    return this.ask(node, "Query", { application, [named ? "call" : "key"]: W.call(key).toString("base64"), ...at, proof: chance(0.6) ? {} : undefined }, { session, ...tags });
  }
  // If a past height is pruned, asks for the one that the node names, and if that is pruned too, for the first again.
  async readPast(session, height) {
    const node = this.any(), key = this.key(), { error, born } = await this.read(session, ...key, { height, node }), namedBefore = Number(error?.oldestHeight ?? 0);
    if (namedBefore && (await this.read(session, ...key, { height: namedBefore, node, namedBefore })).error?.oldestHeight && node.born === born) await this.read(session, ...key, { height, node, namedBefore });
  }
  key() {
    const app = chance(0.6) ? pick(["ledger", "exchange", "lending"]) : pick(Object.keys(RULES)), who = ["account", this.account().address];
    return [app, pick({ ledger: [who, who, ["supply"]], exchange: [who, ["pool", below(2)]], lending: [who, ["markets"]], names: [["name", this.argument("w")], ["queue"]] }[app]
      ?? (CREATED.includes(app) ? [["till"], ["queue"], [OBJECT[app], ...this.recent(app)], [OBJECT[app], ...this.recent(app)]] : [["till"], [OBJECT[app], this.argument("i")]]))];
  }
  recent(app) { const { parties, reference } = pick(this.objects[app].slice(-8)); return [parties[0].address, reference]; }
  askAgain({ request, reply }) { return this.ask(this.any(), "Query", { ...request, minHeight: undefined, height: Number(reply.height) }); }
  dryRun(session, node = this.any(), options) {
    const transaction = W.sign(this.account(), this.hash, this.height + 9, [["ledger", "transfer", this.account().address, "USD", amount() * 20n % 2n ** 64n]]).toString("base64");
    return this.ask(node, "DryRun", { transaction, minHeight: session?.seen }, { session, ...options });
  }
  async step(session) {
    const r = Math.random(), old = this.sent.at(-1 - below(chance(0.5) ? Math.min(300, this.sent.length) : this.sent.length));
    const past = Math.max(1, session.seen - below(chance(0.8) ? 60 : 400));
    if (r < 0.5 || !old) return this.write(session);
    if (r < 0.56) return this.submit(old, session);
    if (r < 0.64) return this.ask(this.any(), "GetReceipts", { ids: [old.id, pick(this.sent).id], minHeight: chance(0.5) ? session.seen : undefined, proof: {} }, { session });
    if (r < 0.82) return this.read(session, ...this.key());
    if (r < 0.88) return this.readPast(session, past);
    if (r < 0.885 && this.answered.length) return this.askAgain(pick(this.answered));
    if (r < 0.92) { const [app, m, kinds] = pick(METHODS.filter((m) => m[1][0] === "?")); return this.read(session, app, [m.slice(1), ...(kinds === "@r" ? this.recent(app) : [...kinds].map(this.argument, this))], { named: true, height: chance(0.5) && past }); }
    if (r < 0.93) return this.ask(this.any(), "GetRoots", { minHeight: session.seen, proof: {} }, { session });
    if (r < 0.937) return this.dryRun(session);
    if (r < 0.943) return this.ask(this.any(), "GetMegablock", chance(0.5) ? { height: 1 + below(session.seen), withTransactions: true } : { minHeight: session.seen, withTransactions: true }, { session });
    if (r < 0.9435) return this.ask(this.any(), "GetLinks", { minHeight: session.seen }, { session });
    if (r < 0.9445) return this.ask(this.any(), "GetRoots", { minheight: session.seen + 1000 }, { misspelt: true });
    const k = below(4), height = chance(0.4) ? session.seen + below(2) : past; // several applications at one height, each from another validator
    return Promise.all(COUNTERS.filter(() => chance(0.7)).map(([app, kind]) => this.read(session, app, [kind, k], { height })));
  }
  // Reads every key that can hold money, at one height, from all validators in turn.
  async sweep() {
    const height = this.height - 2, sweep = ++this.sweeps;
    const get = async (app, key) => { for (let i = 0; i < 4; i++) { const { reply } = await this.read(undefined, app, key, { height, sweep, node: this.up(), ms: 700 }); if (reply) return reply; } };
    const keys = [["ledger", ["supply"]], ["lending", ["markets"]], ...range(6).map((p) => ["exchange", ["pool", p]]), ...Object.keys(RULES).slice(3).map((a) => [a, ["till"]]),
      ...this.accounts.flatMap((a) => ["ledger", "exchange", "lending"].map((app) => [app, ["account", a.address]])),
      ...[...range(4, 4), ...range(6, 1024)].map((i) => ["loyalty", ["card", i]]), ...this.paid.values()];
    await this.ask(this.up(), "GetLinks", {}, { ms: 700 });
    let whole = true;
    await Promise.all(range(8).map(async () => { while (whole && keys.length) if (!(await get(...keys.pop()))) whole = false; }));
    if (whole) this.calls.push({ swept: sweep, t0: Date.now(), t1: Date.now() });
  }
  // Something that a client would ask which has seen no height, and so has only the node's own care to rely on.
  newcomer(node, ms = 1000) {
    const r = Math.random(), ids = this.sent.length && [pick(chance(0.5) ? this.sent : this.sent.slice(-200)).id];
    if (r < 0.25 && ids) return this.ask(node, "GetReceipts", { ids }, { ms });
    if (r < 0.35) return this.ask(node, "GetRoots", {}, { ms });
    if (r < 0.45) return this.dryRun(undefined, node, { ms });
    return this.read(undefined, ...(r < 0.8 ? ["ledger", ["supply"]] : this.key()), { node, ms });
  }
  // Asks a node about every transaction ever sent. If it is `whole`, it has no excuse for "pruned", and is asked for old megablocks too.
  async recall(node, whole, { mayFail, ...tags } = {}) {
    const ask = async (call, request) => { for (let i = 0; i < 8; i++, await sleep(250)) { const e = await this.ask(node, call, request, { whole, ms: 5000, ...tags }); if (e.reply || e.error?.code === "ERROR_CODE_PRUNED") return true; } };
    const minHeight = this.height, ids = this.sent.map((tx) => tx.id);
    let all = true;
    for (let i = 0; all && i < ids.length; i += 256) all = await ask("GetReceipts", { ids: ids.slice(i, i + 256), minHeight, proof: chance(0.05) ? {} : undefined });
    for (const height of whole ? [1, ...range(30).map(() => 1 + below(minHeight))] : []) all &&= await ask("GetMegablock", { height, withTransactions: true });
    if (!mayFail) this.calls.push({ recalled: node.name, all, whole, t0: Date.now(), t1: Date.now() });
  }
  // Asks a node for its status and health, for each height's roots, and for something as a newcomer.
  async watch(node) {
    for (let next = 1; !this.ended && this.nodes.includes(node); await sleep(Date.now() < node.eagerUntil ? 15 : 150)) {
      this.newcomer(node);
      const path = pick(["/readyz", "/readyz", "/readyz?applications=", "/readyz?applications=ledger", "/livez"]);
      const [{ reply }] = await Promise.all([this.ask(node, "GetStatus", {}, { ms: 1000 }), this.ask(node, "GET", { path }, { ms: 1000 })]);
      node.status = reply;
      for (let i = 0; i < 16 && next <= Number(reply?.height); i++) {
        const got = await this.ask(node, "GetRoots", { height: next, proof: chance(0.3) ? {} : undefined }, { ms: 1000 });
        if (!got.reply && !got.error?.oldestHeight) break;
        next = Math.max(next + 1, Number(got.error?.oldestHeight ?? 0));
      }
    }
  }
  async scribe() { // every megablock, from whichever validator
    while (!this.ended) {
      const got = this.fetched < this.height && (await this.ask(this.up(), "GetMegablock", { height: this.fetched + 1, withTransactions: true, withCut: true }, { ms: 400, scribe: true }));
      if (got.reply) this.fetched++; else await sleep(25);
    }
  }
  async run(rate, commands, more) {
    this.loops = [this.scribe(), ...this.nodes.map((n) => this.watch(n))];
    for (let tick = 1; !this.stopped; tick++, await sleep(20)) {
      const jobs = range(Math.round(rate / 50)).map(() => () => this.step(pick(this.sessions)));
      if (tick % 25 === 0) jobs.push(() => this.stream(tick % 100 ? "SubmitStream" : "StreamMegablocks"));
      if (tick % 4 === 0) jobs.push(() => this.ask(this.any(), "GetAccount", { account: W.hex(this.account().pub) }));
      if (commands && tick % 40 === 0) jobs.push(() => this.shipped());
      if (tick % 10 === 0) for (const n of this.nodes.filter((n) => n.token)) jobs.push(() => this.stranger(n));
      jobs.push(...(more?.(this, tick) ?? []));
      if (tick % 300 === 0) jobs.push(() => this.sweep());
      if (this.height > 2) for (const job of jobs) if (this.busy < 1000) { this.busy++; job().finally(() => this.busy--); }
    }
  }
  // After the last fault: settles what is open, then asks every validator about every transaction ever sent.
  // Each transaction has `ms` from when it is first sent again, since thousands may be open, and a stream may wait 40 s for a lapse before that.
  async finish(ms) {
    this.stopped = true;
    while (this.busy) await sleep(50);
    let deadline = Date.now() + ms;
    while (this.open.size) {
      const some = [...this.open.values()].slice(0, 256); // the same ones, until they are settled
      for (const tx of some) tx.due ??= (deadline = Date.now() + ms);
      if (Date.now() > some[0].due) break;
      await Promise.all(some.map((tx) => this.submit(tx)));
      await this.ask(this.any(), "GetReceipts", { ids: some.map((tx) => tx.id), proof: {} });
    }
    const minHeight = this.height;
    await this.sweep();
    for (const e of this.answered) await this.askAgain(e);
    const final = this.calls.findLast((e) => e.reply?.fate?.receipt);
    if (final) await this.ask(this.nodes.find((n) => n.name === final.node) ?? this.any(), "GetReceipts", { ids: [final.id], minHeight: minHeight + 1000 }); // must be refused
    await Promise.all(this.nodes.map((node) => this.recall(node, !node.prunes)));
    this.ended = true;
    await Promise.all(this.loops);
    for (const last = this.height; this.fetched < last && Date.now() < deadline + 15000; ) if ((await this.ask(this.up(), "GetMegablock", { height: this.fetched + 1, withTransactions: true, withCut: true }, { scribe: true })).reply) this.fetched++;
  }
}
