// The twelve applications, from docs/reference/applications.md alone, with every past height kept.
import { H, call, hex, output, outputs, readCall, triePrefix, trieLeaf, u64be, unhex, values } from "./wire.mjs";

export const ASSETS = ["USD", "EUR", "GBP", "CHF"];
const F = 10n ** 11n, L = 10n ** 12n, FAR = 4102444800n, MILLION = 10n ** 6n;
class Rejection { constructor(code) { this.code = code; } }
const must = (ok, code) => { if (!ok) throw new Rejection(code); };
const fit = (n) => (must(n >= 0n && n < 1n << 64n, "overflow"), n);
const ceil = (a, b) => fit((a + b - 1n) / b);
const min = (a, b) => (a < b ? a : b), max = (a, b) => (a > b ? a : b);
const fill = (n, v = 0n) => Array(n).fill(v);
const known = (asset) => (must(ASSETS.includes(asset), "invalid"), ASSETS.indexOf(asset));
const positive = (n) => must(n > 0n, "invalid");
const amountOf = (asset, n) => { const i = known(asset); positive(n); return i; };
const add = (r, i, n) => { r[i] = fit(r[i] + n); };
const debit = (r, i, n) => { must(r[i] >= n, "funds"); r[i] -= n; };

// The leg being run. A record that it has fetched is changed in place, and written back at the end.
let leg;
const get = (...key) => leg.get(key), put = (key, record) => leg.put(key, record);
const find = (...key) => { const r = get(...key); must(r, "not_found"); return r; };
const acct = (a) => get("account", a) ?? put(["account", a], fill({ ledger: 4, exchange: 10, lending: 12 }[leg.app]));
const me = () => acct(leg.sender);
const only = (...who) => must(who.includes(leg.sender), "denied");
const returns = (...all) => leg.returned.push(...all), emit = (...event) => leg.events.push(event);
// Issuers' policies. An order in the purse is [asset, subject, account, on].
const heeds = () => leg.rules >= (leg.app in FIELDS ? 4 : 3) || (leg.app === "ledger" && leg.format >= 4);
const hasWarrant = (asset) => leg.orders.some((o) => o[0] === asset && o[1] === "warrant"), warranted = (asset) => must(hasWarrant(asset), "no_warrant");
function isBarred(asset, owner) {
  const policy = heeds() && get("issuer_policy", asset);
  if (!policy) return false;
  const [frozen, allowed] = get("issuer_standing", asset, owner) ?? [];
  return policy[0] === "true" || frozen === "true" || (policy[1] === "true" && allowed !== "true");
}
function moves(asset, ...owners) { leg.barred ||= !hasWarrant(asset) && owners.some((owner) => isBarred(asset, owner)); }
function heed() {
  for (const [asset, subject, account, on] of leg.orders.filter((o) => o[1] !== "warrant")) {
    const policy = get("issuer_policy", asset) ?? put(["issuer_policy", asset], ["false", "false"]), standing = get("issuer_standing", asset, account) ?? ["false", "false"];
    const [record, at] = { paused: [policy, 0], restricted: [policy, 1], frozen: [standing, 0], allowed: [standing, 1] }[subject];
    record[at] = String(on);
    put(["issuer_standing", asset, account], standing.includes("true") ? standing : null);
  }
  for (const [asset, subject, account, on] of leg.app === "exchange" ? leg.orders : []) {
    if (on ? subject === "frozen" : leg.rules >= 5 && subject === "allowed" && get("issuer_policy", asset)[1] === "true") withdrawFrozen(asset, account);
  }
  if (leg.app === "ledger") leg.orders = [];
}
const order = (subject, on) => (asset, account = NOBODY) => {
  known(asset); only(get("issuer")[0]);
  leg.orders = [...leg.orders.filter((o) => `${o.slice(0, 3)}` !== `${[asset, subject, account]}`), [asset, subject, account, on]];
};
const seize = (owner, asset, n) => { warranted(asset); must(n, "funds"); emit("seized", owner, asset, n); give(asset, n); };
const seizeAll = (r, owner, held) => { seize(r[owner], "USD", r[held]); r[held] = 0n; };
const ISSUERS_METHODS = /^(heed|seize.*|unwind|(un)?freeze|(dis)?allow|(un)?restrict|pause|resume|warrant)$/;
// From its rules 3 the exchange knows any asset. Nobody holds another here, so a method then ends with the given code.
const traded = (asset, code) => { must(leg.app !== "exchange" || leg.rules < 3 || ASSETS.includes(asset), code); return known(asset); };
const tradedSum = (asset, n, code = "funds") => { positive(n); return traded(asset, code); };
const give = (asset, n) => { moves(asset, leg.sender); leg.coins[asset] = fit((leg.coins[asset] ?? 0n) + n); };
function take(asset, portion) {
  const held = leg.coins[asset] ?? 0n, n = portion === "all" ? held : portion;
  must(n > 0n && n <= held, "purse");
  leg.coins[asset] = held - n;
  moves(asset, leg.sender);
  if (portion === "all") emit("took", asset, n);
  return n;
}
const NOBODY = "@" + "0".repeat(64);
function tally(account, asset, n, side, other) { // after a posting, which only the ledger counts
  if (leg.app !== "ledger" || (leg.rules < 3 && leg.format < 4)) return;
  const r = acct(account), sum = H(u64be(r[5] ?? 0n), u64be(n), side, unhex((other === account ? NOBODY : other).slice(1)), asset);
  r.splice(4, 2, (r[4] ?? 0n) + 1n, sum.readBigUInt64BE() | (1n << 63n));
}
const charge = (asset, n, to = NOBODY, from = leg.sender) => { debit(acct(from), known(asset), n); moves(asset, from); tally(from, asset, n, 1, to); };
const credit = (to, asset, n) => { add(acct(to), known(asset), n); moves(asset, to); tally(to, asset, n, 0, leg.sender); };
const purses = { // the same in ledger, exchange and lending
  "deposit @ap": (to, a, p) => { traded(a, "purse"); credit(to, a, take(a, p)); },
  payout: (a, n) => { tradedSum(a, n); charge(a, n); give(a, n); },
  "seize @an": (from, a, n) => { tradedSum(a, n, "no_warrant"); seize(from, a, n); charge(a, n, leg.sender, from); },
};

function exchange(p, asset, n) {
  const pool = find("pool", p), side = pool.indexOf(asset);
  must(side >= 0, "invalid");
  const net = (n * (10000n - pool[2])) / 10000n, out = (net * pool[4 - side]) / fit(pool[3 + side] + net);
  add(pool, 3 + side, n); pool[4 - side] -= out;
  if (leg.sender) moves(pool[1 - side], leg.sender); // A query has none.
  return [pool[1 - side], out];
}
function redeem(owner, p, s, least, tell = returns) {
  const pool = find("pool", p); positive(s); debit(acct(owner), 4 + Number(p), s);
  for (const k of [0, 1]) { const out = (s * pool[3 + k]) / pool[5]; must(out >= least[k], "limit"); pool[3 + k] -= out; add(acct(owner), known(pool[k]), out); tell(pool[k], out); }
  pool[5] -= s;
}
function withdrawFrozen(asset, owner) {
  const left = [0n, 1n, 2n, 3n, 4n, 5n].filter((p) => get("account", owner)?.[4 + Number(p)] && get("pool", p).includes(asset));
  for (const p of left) redeem(owner, p, acct(owner)[4 + Number(p)], [0n, 0n], () => {});
  if (left.length > 0) emit("unwound", owner, asset, BigInt(left.length));
}
const atLeast = (least, [asset, out]) => (must(out >= least && out >= 1n, "limit"), returns(asset, out), [asset, out]);
const keep = (asset, out) => add(me(), known(asset), out);

const [PRICE, CASH, SHARES, SCALED, INDEX] = [1, 2, 3, 4, 5].map((f) => (i) => 5 * i + f), markets = () => get("markets");
const valued = (n) => fit(leg.rules >= 5 ? min(n, 2n ** 64n - 1n) : n);
const owed = (i, s) => ceil(s * markets()[INDEX(i)], L), debt = (i) => owed(i, markets()[SCALED(i)]), worth = (i) => valued(markets()[CASH(i)] + debt(i));
const rate = (i) => 200n + (2000n * debt(i)) / worth(i);
function accrue() {
  const m = markets();
  if (leg.now <= m[0]) return m;
  for (let i = 0; m[0] && i < 4; i++) {
    const before = m[INDEX(i)];
    add(m, INDEX(i), (before * rate(i) * (leg.now - m[0])) / 315360000000n);
    if (leg.rules >= 5 && worth(i) > 2n ** 63n) m[INDEX(i)] = before;
  }
  m[0] = leg.now;
  return m;
}
function position(a) {
  const m = markets(), sum = (f) => valued(f(0) + f(1) + f(2) + f(3));
  return [sum((i) => (((a[4 + i] * worth(i)) / m[SHARES(i)]) * m[PRICE(i)]) / MILLION), sum((i) => (owed(i, a[8 + i]) * m[PRICE(i)] + MILLION - 1n) / MILLION)];
}
const healthy = (who = leg.sender) => { const [c, d] = position(acct(who)); must(d <= (c * 75n) / 100n, "unhealthy"); };
const drawCash = (i, n, who = leg.sender) => { must(n <= markets()[CASH(i)], "liquidity"); markets()[CASH(i)] -= n; add(acct(who), i, n); };
function leans() {
  const [free, debts] = position(me().map((n, k) => (k >= 4 && k < 8 && isBarred(ASSETS[k - 4], leg.sender) ? 0n : n)));
  if (leg.rules < 5 || debts > (free * 75n) / 100n) ASSETS.forEach((a, i) => me()[4 + i] && me().slice(8).some(Boolean) && moves(a, leg.sender));
}
function unsupply(who, i, n) {
  const m = accrue(), s = ceil(n * m[SHARES(i)], worth(i));
  debit(acct(who), 4 + i, s); m[SHARES(i)] -= s; drawCash(i, n, who); healthy(who); returns(s);
}
function payOff(b, i, n) {
  must(n <= owed(i, b[8 + i]), "limit");
  const m = markets(), s = min(b[8 + i], (n * L) / m[INDEX(i)]);
  b[8 + i] -= s; m[SCALED(i)] -= s; debit(me(), i, n); add(m, CASH(i), n);
}

const collect = (n) => { give("USD", n); returns(n); };
const fee = (n) => add(get("till"), 1, n), usd = (p) => take("USD", p);
const tip = (n) => { must(n <= 1000n, "limit"); if (n) payFromTill(n); };
const payFromTill = (n) => { debit(get("till"), 1, n); moves("USD", get("till")[0]); give("USD", n); };
function enqueue(id, again) { // pushes, then pops twice
  const queue = get("queue"), push = (id) => put(["queued", queue[1]++], id);
  push(id);
  for (let k = 0; k < 2; k++) { const at = queue[0]++, old = get("queued", at); put(["queued", at], null); if (again(old)) push(old); }
}
const lapsed = (r) => r[0] > 0n && r[0] <= leg.now, after = (s) => (positive(s), fit(leg.now + s));
export const FIELDS = { escrow: 6, auction: 6, invoices: 5 }; // of a record, before its serial number
function object(...id) {
  const r = find(OBJECT[leg.app], ...id);
  must(!lapsed(r), "not_found");
  must((r[FIELDS[leg.app]] ?? 0n) === (leg.serial ?? 0n), leg.rules >= 5 && leg.sender !== id[0] ? "not_found" : "changed");
  return r;
}
const payIn = (r, p) => { const n = usd(p); r[0] = 0n; moves("USD", r[1]); return n; };
function search(tree, creator, reference) { // among the IDs that are retired or gone, whose entries are 32 or 16 hexadecimal digits
  const mark = hex(H(unhex(creator.slice(1)), u64be(reference))).slice(0, 16), places = [], digits = tree === "gone" ? 16 : 32;
  for (let page = 1n, bits = BigInt("0x" + mark); ; page = 2n * page + (bits & 1n), bits >>= 1n) {
    const entries = get(tree, page)?.[0].slice(2).match(new RegExp(`.{${digits}}`, "g")) ?? [];
    const place = (at) => ({ store: (term) => put([tree, page], ["0x" + entries.toSpliced(at, 1, mark + term).join("")]) });
    places.push(...entries.map((e, at) => ({ ...place(at), own: e.startsWith(mark), term: BigInt("0x0" + e.slice(16)) })));
    if (entries.length * digits < 2048) return { places, end: place(entries.length) };
  }
}
const retired = (...id) => ["retired", "gone"].some((tree) => search(tree, ...id).places.some((p) => p.own && (leg.rules >= 3 || leg.now < p.term)));
function remove(...id) {
  const lapses = get(OBJECT[leg.app], ...id)[0];
  put([OBJECT[leg.app], ...id], null);
  if (leg.rules < 2 || leg.rules >= 4) return;
  if (leg.rules >= 3) return void search("gone", ...id).end.store("");
  const { places, end } = search("retired", ...id);
  (places.find((p) => p.term <= leg.now) ?? end).store(hex(u64be(lapses ? leg.now + 1800n : 2n ** 64n - 1n)));
}
function enlist(ends, id, survives) { // the queue of pages, on a network that has never had the former one
  const entry = ([creator, reference]) => creator.slice(1) + hex(u64be(reference)), back = [];
  for (let k = 0; k < 2 && ends[0] < ends[1]; k++) {
    const at = ends[0]++, digits = get("lapsing_page", at / 16n)[0].slice(2 + 80 * Number(at % 16n)), old = ["@" + digits.slice(0, 64), BigInt("0x" + digits.slice(64, 80))];
    if (at % 16n === 15n) put(["lapsing_page", at / 16n], null);
    if (survives(old)) back.push(old);
  }
  for (const one of [...back, id]) { const page = ends[1]++ / 16n; put(["lapsing_page", page], [(get("lapsing_page", page)?.[0] ?? "0x") + entry(one)]); }
}
function create(reference, record) {
  const kind = OBJECT[leg.app], old = get(kind, leg.sender, reference);
  const survives = (id) => { const r = get(kind, ...id); return r && lapsed(r) ? remove(...id) : r?.[0]; };
  if (leg.rules >= 4 && record[0]) {
    must(!old || lapsed(old), "taken");
    const ends = get("lapsing") ?? put(["lapsing"], fill(3));
    if (!old) enlist(ends, [leg.sender, reference], survives);
    returns(++ends[2]);
    return void put([kind, leg.sender, reference], [...record, ends[2]]);
  }
  must(leg.rules < 2 ? !old || lapsed(old) : !old && !retired(leg.sender, reference), "taken");
  put([kind, leg.sender, reference], record);
  if (!old && record[0]) enqueue([leg.sender, reference], survives);
}
const live = (name) => { const r = get("name", name); return r && leg.now < r[1] ? r : null; };
const liveName = (name) => (must(live(name), "not_found"), live(name));
const term = (s) => must(s >= 1n && s <= 86400n, "invalid");
const openDeal = (d) => (must(d[4] === 0n, "closed"), d);
const isWithheld = (d) => leg.rules >= 5 && isBarred("USD", d[1]) && !isBarred("USD", d[2]);
const vested = (g) => (g[4] * min(g[3], max(leg.now, g[2]) - g[2])) / g[3];
const median = (id) => find("feed", id).slice(1, 6).sort((a, b) => (a < b ? -1 : 1))[2];
const openPoll = (p, choice) => { must(leg.now < p[2], "closed"); must(choice < 4n, "invalid"); return p; };
const append = (b, digest) => { b[1] = "0x" + hex(H(unhex(b[1].slice(2) + leg.sender.slice(1) + digest.slice(2)), u64be(leg.now))); returns(++b[0]); };
const till = { "sponsor p": (p) => fee(usd(p)), "sweep n": (n) => { positive(n); only(get("till")[0]); payFromTill(n); },
  "seize_till ": () => seizeAll(get("till"), 0, 1), "heed ": heed };

// After each method come the kinds of its arguments: @ address, # digest, a asset, w name, p portion, and the
// integers n amount, i object, o pool, l lower limit, m upper limit, s seconds, t tip, c choice, r reference, d round. "?" marks a named query.
export const RULES = {
  ledger: {
    "transfer @an": (to, a, n) => { amountOf(a, n); must(to !== leg.sender, "invalid"); charge(a, n, to); credit(to, a, n); },
    "withdraw an": purses.payout, "deposit @ap": purses["deposit @ap"],
    "issue @an": (to, a, n) => { const i = amountOf(a, n); only(get("issuer")[0]); add(get("supply"), i, n); credit(to, a, n); },
    "burn an": (a, n) => { const i = amountOf(a, n); charge(a, n); add(get("supply"), i, -n); },
    "freeze a@": order("frozen", true), "unfreeze a@": order("frozen", false), "allow a@": order("allowed", true), "disallow a@": order("allowed", false),
    "pause a": order("paused", true), "resume a": order("paused", false), "restrict a": order("restricted", true), "unrestrict a": order("restricted", false),
    "warrant a": order("warrant", true), "seize @an": purses["seize @an"], "heed ": heed,
    "?balance @a": (who, a) => [acct(who)[known(a)]],
  },
  exchange: {
    "trade oanl": (p, a, n, least) => { tradedSum(a, n); charge(a, n); keep(...atLeast(least, exchange(p, a, n))); },
    "swap oapl": (p, a, n, least) => { traded(a, "purse"); give(...atLeast(least, exchange(p, a, take(a, n)))); },
    "sell oapl": (p, a, n, least) => { traded(a, "purse"); keep(...atLeast(least, exchange(p, a, take(a, n)))); },
    "route ooapl": (p, q, a, n, least) => { traded(a, "purse"); give(...atLeast(least, exchange(q, ...exchange(p, a, take(a, n))))); },
    "add onmm": (p, s, ...most) => {
      const pool = find("pool", p); positive(s); // No pool is ever empty here.
      if (leg.rules >= 5 && most[0] === s) for (const k of [0, 1]) must(10n * pool[3 + k] * most[1 - k] <= 11n * pool[4 - k] * most[k], "changed");
      for (const k of [0, 1]) { const cost = ceil(s * pool[3 + k], pool[5]); must(cost <= most[k], "limit"); charge(pool[k], cost); add(pool, 3 + k, cost); returns(pool[k], cost); }
      add(pool, 5, s); add(me(), 4 + Number(p), s);
    },
    "remove onll": (p, s, ...least) => { redeem(leg.sender, p, s, least); find("pool", p).slice(0, 2).forEach((a) => moves(a, leg.sender)); },
    "unwind @oa": (owner, p, a) => { warranted(a); must(find("pool", p).includes(a) && acct(owner)[4 + Number(p)], "funds"); redeem(owner, p, acct(owner)[4 + Number(p)], [0n, 0n]); },
    "seize @an": purses["seize @an"], "heed ": heed,
    "deposit @ap": purses["deposit @ap"], "payout an": purses.payout, "?quote oan": exchange,
  },
  lending: {
    "supply an": (a, n) => {
      const i = amountOf(a, n), m = accrue(); debit(me(), i, n); must(leg.rules < 5 || worth(i) + n <= 2n ** 62n, "limit");
      const s = fit((n * m[SHARES(i)]) / worth(i)); positive(s); add(me(), 4 + i, s); add(m, SHARES(i), s); add(m, CASH(i), n); moves(a, leg.sender); returns(s);
    },
    "withdraw an": (a, n) => { unsupply(leg.sender, amountOf(a, n), n); moves(a, leg.sender); leans(); },
    "unwind @an": (from, a, n) => { const i = amountOf(a, n); warranted(a); unsupply(from, i, n); },
    "seize @an": purses["seize @an"], "heed ": heed,
    "borrow an": (a, n) => { const i = amountOf(a, n), m = accrue(); drawCash(i, n); const s = ceil(n * L, m[INDEX(i)]); add(me(), 8 + i, s); add(m, SCALED(i), s); healthy(); moves(a, leg.sender); leans(); returns(owed(i, me()[8 + i])); },
    "repay an": (a, n) => { const i = amountOf(a, n); accrue(); payOff(me(), i, n); moves(a, leg.sender); returns(owed(i, me()[8 + i])); },
    "liquidate @ana": (who, a, n, seized) => {
      const i = amountOf(a, n), m = accrue(), j = known(seized); must(who !== leg.sender, "invalid");
      const b = acct(who), [c, d] = position(b);
      must(d > (c * 85n) / 100n, "healthy"); must(n <= ceil(owed(i, b[8 + i]), 2n), "limit"); payOff(b, i, n);
      const s = fit((fit((fit((n * m[PRICE(i)]) / m[PRICE(j)]) * 105n) / 100n) * m[SHARES(j)]) / worth(j));
      debit(b, 4 + j, s); add(me(), 4 + j, s); moves(a, leg.sender); moves(seized, leg.sender, who); returns(s);
    },
    "price an": (a, n) => { const i = amountOf(a, n); only(get("operator")[0]); accrue()[PRICE(i)] = n; },
    "deposit @ap": purses["deposit @ap"], "payout an": purses.payout,
    "flash an": (a, n) => { const i = amountOf(a, n); must(fit((leg.loans[a] ?? 0n) + n) <= markets()[CASH(i)], "liquidity"); give(a, n); leg.loans[a] = fit((leg.loans[a] ?? 0n) + n); },
    "settle al": (a, least) => {
      const i = known(a), loan = leg.loans[a]; must(loan, "not_found"); delete leg.loans[a];
      const n = take(a, "all"), cost = ceil(loan * 5n, 10000n); must(n >= least, "limit");
      add(me(), i, n); debit(me(), i, fit(loan + cost)); add(accrue(), CASH(i), cost); returns(loan, cost);
    },
    "?position @": (who) => (accrue(), position(acct(who))),
    "?market a": (a) => { const i = known(a), m = accrue(); return [m[PRICE(i)], m[CASH(i)], debt(i), rate(i)]; },
  },
  names: { ...till,
    "register wst": (name, s, t) => {
      must(/^[a-z0-9-]{1,32}$/.test(name), "invalid"); term(s); must(!live(name), "taken");
      const fresh = !get("name", name);
      put(["name", name], [leg.sender, leg.now + s, 0n]);
      if (fresh) enqueue([name], ([old]) => live(old) || put(["name", old], null));
      tip(t); returns(leg.now + s);
    },
    "renew ws": (name, s) => { term(s); const r = liveName(name); r[1] = max(r[1], leg.now + s); r[2]++; returns(r[1]); },
    "extend w@p": (name, owner, p) => { const r = liveName(name); must(r[0] === owner, "changed"); const n = usd(p); add(r, 1, n); fee(n); returns(r[1]); },
    "transfer w@": (name, to) => { const r = liveName(name); only(r[0]); r[0] = to; },
    "?resolve w": (name) => [liveName(name)[0]],
  },
  escrow: { ...till,
    "open r@@st": (r, payee, arbiter, s, t) => { create(r, [after(s), leg.sender, payee, arbiter, 0n, 0n]); tip(t); },
    "fund @r@@p": (c, r, payee, arbiter, p) => { const d = object(c, r); must(d[2] === payee && d[3] === arbiter, "changed"); add(openDeal(d), 5, payIn(d, p)); },
    "release @r": (c, r) => { const d = openDeal(object(c, r)); only(d[1], d[3]); d[4] = 1n; if (leg.rules >= 5 && d[5] && leg.sender === d[1]) moves("USD", d[1]); },
    "refund @r": (c, r) => { const d = openDeal(object(c, r)); only(d[2], d[3]); d[4] = 2n; },
    "collect @r": (c, r) => { const d = object(c, r); must(d[4], "early"); only(d[4] === 1n ? d[2] : d[1]); must(d[5], "funds"); moves("USD", d[1]); collect(d[5]); d[5] = 0n; },
    "seize @ra": (c, r, a) => { const d = object(c, r); warranted(a); must(a === "USD", "funds"); seizeAll(d, d[4] === 1n && !isWithheld(d) ? 2 : 1, 5); }, // Nothing is pledged here.
  },
  auction: { ...till,
    "list rst": (r, s, t) => { create(r, [after(s), leg.sender, after(s), leg.sender, 0n, 0n]); tip(t); },
    "bid @rp": (c, r, p) => { const l = object(c, r); must(leg.now < l[2], "closed"); const n = payIn(l, p); add(l, 5, n); if (n > l[4]) emit("overtook", ...l.splice(3, 2, leg.sender, n)); },
    "collect @r": (c, r) => { const l = object(c, r); must(leg.now >= l[2], "early"); only(l[1]); must(l[5], "funds"); collect(l[5]); l[5] = 0n; },
    "seize @r": (c, r) => seizeAll(object(c, r), 1, 5),
  },
  invoices: { ...till,
    "issue r@nst": (r, buyer, n, s, t) => { positive(n); create(r, [after(s), leg.sender, buyer, n, 0n]); tip(t); },
    "pay @rp": (c, r, p) => { const v = object(c, r), n = payIn(v, p); must(n <= v[3], "limit"); v[3] -= n; add(v, 4, n); returns(v[3]); },
    "waive @rn": (c, r, n) => { const v = object(c, r); only(v[1]); positive(n); must(n <= v[3], "limit"); v[3] -= n; if (!v[3] && !v[4]) remove(c, r); },
    "collect @r": (c, r) => { const v = object(c, r); only(v[1]); must(v[4], "funds"); collect(v[4]); v[4] = 0n; if (!v[3]) remove(c, r); },
    "seize @r": (c, r) => { const v = object(c, r); seizeAll(v, 1, 4); if (!v[3]) remove(c, r); },
  },
  vesting: { ...till,
    "grant r@sp": (r, who, s, p) => { positive(s); create(r, [0n, who, leg.now, s, usd(p), 0n, 0n, 0n]); moves("USD", who); },
    "seize @r": (c, r) => { const g = object(c, r); seize(g[1], "USD", g[4] - g[6]); g[4] = g[5] = g[6]; },
    "fund @rp": (c, r, p) => { const g = object(c, r); add(g, 4, payIn(g, p)); },
    "release @rt": (c, r, t) => { const g = object(c, r); g[5] = max(g[5], vested(g)); g[7]++; tip(t); },
    "claim @r": (c, r) => { const g = object(c, r); only(g[1]); must(g[5] > g[6], "funds"); collect(g[5] - g[6]); g[6] = g[5]; },
    "?vested @r": (c, r) => [vested(object(c, r))],
  },
  oracle: { ...till,
    "report int": (id, n, t) => { const f = find("feed", id); positive(n); f[1 + Number(f[0]++ % 5n)] = n; tip(t); },
    "fund ip": (id, p) => { const f = find("feed", id), n = usd(p); add(f, 6, n); fee(n); },
    "require ilm": (id, low, high) => { must(low <= median(id) && median(id) <= high, "limit"); returns(median(id)); },
    "?price i": (id) => [median(id)],
  },
  voting: { ...till,
    "signal ict": (id, c, t) => { openPoll(find("poll", id), c)[3 + Number(c)]++; tip(t); },
    "vote idcp": (id, round, c, p) => { const poll = find("poll", id); must(poll[1] === round, "changed"); openPoll(poll, c); const n = usd(p); add(poll, 7 + Number(c), n); fee(n); },
    "restart is": (id, s) => { const p = find("poll", id); only(p[0]); positive(s); must(!p[1] || leg.now >= p[2], "early"); p[1]++; p.fill(0n, 3)[2] = after(s); },
    "?winner i": (id) => { const v = find("poll", id).slice(7); return [BigInt(v.indexOf(v.reduce(max)))]; },
  },
  notary: { ...till,
    "stamp i#t": (id, d, t) => { append(find("book", id), d); tip(t); },
    "certify i#p": (id, d, p) => { const b = find("book", id), n = usd(p); append(b, d); add(b, 2, n); fee(n); },
  },
  loyalty: { ...till,
    "visit it": (id, t) => { find("card", id)[1]++; tip(t); },
    "purchase ip": (id, p) => { const c = find("card", id), n = usd(p), back = (n * (c[1] >= 100n ? 10n : 5n)) / 100n; add(c, 2, back); moves("USD", c[0]); fee(n - back); returns(back); },
    "redeem in": (id, n) => { const c = find("card", id); only(c[0]); positive(n); debit(c, 2, n); give("USD", n); },
    "assign i@": (id, to) => { const c = find("card", id); only(c[0]); if (c[2]) moves("USD", c[0], to); c[0] = to; },
    "seize i": (id) => seizeAll(find("card", id), 0, 2),
  },
};
export const CREATED = ["escrow", "auction", "invoices", "vesting"]; // whose objects have the ID `@creator reference`
export const OBJECT = { escrow: "deal", auction: "lot", invoices: "invoice", vesting: "grant", oracle: "feed", voting: "poll", notary: "book", loyalty: "card" };

function invoke([method, ...args]) {
  const name = Object.keys(RULES[leg.app]).find((k) => k.startsWith(method + " "));
  must(name && (heeds() || !ISSUERS_METHODS.test(method)), "unknown_method");
  const kinds = [...name.split(" ")[1]], number = (v) => typeof v === "bigint";
  const fits = (v, k) => k === "p" ? number(v) || v === "all" : k === "@" ? v[0] === "@" : k === "#" ? /^0x.{64}$/.test(v)
    : "aw".includes(k) ? !number(v) && !/^(@|0x)/.test(v) : number(v);
  const numbered = leg.rules >= 4 && CREATED.includes(leg.app) && name.includes(" @r") && args.length === kinds.length + 1 && number(args.at(-1));
  leg.serial = numbered ? args.pop() : 0n;
  must(kinds.length === args.length && args.every((v, i) => fits(v, kinds[i])), "malformed");
  leg.barred = false;
  const answer = RULES[leg.app][name](...args);
  must(!leg.barred, "barred");
  return answer;
}

// A crit-bit trie (see wire.mjs), so that the model's whole state can be compared with a certified root.
const ANCHOR = "\0megablock anchor";
const bit = (path, i) => (path[i >> 3] >> (7 - (i & 7))) & 1;
function set(node, path, hash) {
  if (!node) return hash && { path, bit: 256, hash };
  let i = 0;
  while (i < node.bit && bit(path, i) === bit(node.path, i)) i++;
  if (i === 256) return set(null, path, hash);
  if (i < node.bit) { const fresh = set(null, path, hash); return fresh ? { path, bit: i, kids: bit(path, i) ? [node, fresh] : [fresh, node] } : node; }
  const side = bit(path, i);
  node.hash = null;
  node.kids[side] = set(node.kids[side], path, hash);
  return node.kids[side] ? node : node.kids[1 - side];
}
const rootOf = (node) => (node.hash ??= H(triePrefix(node.bit), ...node.kids.map(rootOf)));

export class Model {
  past = new Map(); // "application key" -> [height, record][]
  tries = {};
  constructor(genesis, funded) {
    const N = BigInt(funded.length), op = funded[0], S = L + (N * F) / 100n, w = (app, key, record) => this.write(0, app, key, record);
    this.format = genesis.format ?? 0;
    this.holdings = Object.fromEntries(genesis.applications.map((a) => [a.name, Object.fromEntries(ASSETS.map((x) => [x, BigInt(a.holdings?.[x] ?? 0)]))]));
    for (const app in RULES) this.tries[app] = set(null, H(ANCHOR), trieLeaf(ANCHOR, 0));
    for (const a of funded) {
      w("ledger", ["account", a], fill(4, F));
      w("exchange", ["account", a], [...fill(4, F), ...fill(6, F / 100n)]);
      w("lending", ["account", a], [...fill(4, F), ...fill(4, F / 10n), ...fill(4, F / 100n)]);
    }
    w("ledger", ["issuer"], [op]); w("lending", ["operator"], [op]);
    w("ledger", ["supply"], ASSETS.map((x) => Object.values(this.holdings).reduce((n, h) => n + h[x], N * F)));
    for (let p = 0; p < 6; p++) w("exchange", ["pool", p], ["USD", ASSETS[1 + (p >> 1)], p % 2 ? 30n : 5n, S, p % 2 ? S + S / 100n : S, S]);
    const shares = L + (N * F) / 10n, scaled = (N * F) / 100n;
    w("lending", ["markets"], [0n, ...ASSETS.flatMap(() => [MILLION, shares - scaled, shares, scaled, L])]);
    const first = { names: [op, FAR, 0n], escrow: [0n, op, op, op, 0n, 0n], auction: [0n, op, FAR, op, 0n, 0n], invoices: [0n, op, op, 10n ** 15n, 0n], vesting: [0n, op, 0n, FAR, ...fill(4)],
      oracle: [0n, ...fill(5, MILLION), 0n], voting: [op, 0n, FAR, ...fill(8)], notary: [0n, "0x" + "0".repeat(64), 0n], loyalty: [op, 0n, 0n] };
    for (const app in first) {
      w(app, ["till"], [op, 10n ** 15n]);
      for (let i = 0; i < 1024; i++) w(app, app === "names" ? ["name", `name-${i}`] : CREATED.includes(app) ? [OBJECT[app], op, i] : [OBJECT[app], i], first[app]);
    }
    for (const app of ["names", ...CREATED]) w(app, ["queue"], [0n, 0n]);
  }
  write(height, app, key, record) {
    const id = `${app} ${key}`, k = call(key);
    this.past.get(id)?.push([height, record]) ?? this.past.set(id, [[height, record]]);
    this.tries[app] = set(this.tries[app], H(k), record && trieLeaf(k, values(record)));
  }
  read(height, app, key) { return this.past.get(`${app} ${key}`)?.findLast(([h]) => h <= height)?.[1] ?? null; }
  root(app) { return hex(rootOf(this.tries[app])); }
  begin(height, time, sender) {
    const touched = new Map(), model = this;
    return (leg = { sender, format: this.format, height: BigInt(height), now: BigInt(Math.floor(time / 1000)), coins: {}, loans: {}, orders: [], returned: [], events: [], touched,
      put(key, record) { touched.set(`${this.app} ${key}`, [this.app, key, record]); return record; },
      get(key) { return touched.has(`${this.app} ${key}`) ? touched.get(`${this.app} ${key}`)[2] : this.put(key, model.read(height, this.app, key)?.slice() ?? null); } });
  }
  // Runs a transaction. Returns "applied" or "LEG CODE", the coins in the purse after each accepted leg, and their outputs under these rules, which go by application.
  run(height, time, tx, rules, seen = height) {
    const holdings = structuredClone(tx.legs.reduce((o, [app]) => ({ ...o, [app]: this.holdings[app] }), {})), purses = [], said = [];
    let at = 0;
    this.begin(height, time, "@" + tx.sender).height = BigInt(seen);
    try {
      for (const [i, [app, bytes]] of tx.legs.entries()) {
        const before = { ...leg.coins };
        at = i; Object.assign(leg, { app, rules: rules[app] ?? 0, sender: "@" + (tx.actors?.[i] ?? tx.sender), returned: [], events: [] });
        invoke(readCall(bytes));
        purses.push(Object.entries(leg.coins).filter(([, n]) => n).sort().join());
        said.push(rules[app] ? output(leg.returned, leg.events) : output([], []));
        for (const x of ASSETS) must((holdings[app][x] += (before[x] ?? 0n) - (leg.coins[x] ?? 0n)) >= 0n || app === "ledger", "overdrawn");
      }
      must(!Object.keys(leg.loans).length && !leg.orders.length, "unpaid_obligation");
      must(!purses.at(-1), "purse_not_empty");
    } catch (e) { if (e instanceof Rejection) return { verdict: `${at} ${e.code}`, purses, outputs: outputs(said) }; throw e; }
    Object.assign(this.holdings, holdings);
    for (const [app, key, record] of leg.touched.values()) if (`${record}` !== `${this.read(height, app, key)}`) this.write(height, app, key, record);
    return { verdict: "applied", purses, outputs: outputs(said) };
  }
  // The verdict on one leg at a past height. Nothing is kept.
  dryRun(height, time, tx, rules) {
    this.begin(height, time, "@" + tx.sender).app = tx.legs[0][0];
    leg.rules = rules[leg.app] ?? 0;
    try { invoke(readCall(tx.legs[0][1])); return leg.orders.length ? "unpaid_obligation" : "applied"; } catch (e) { if (e instanceof Rejection) return e.code; throw e; }
  }
  // A named query's answer, or null if it is rejected.
  query(height, time, app, [method, ...args]) {
    Object.assign(this.begin(height, time), { app, rules: 0 });
    try { return invoke(["?" + method, ...args]); } catch (e) { if (e instanceof Rejection) return null; throw e; }
  }
}
